package io.snaproll.kafka;

/**
 * Turns the source positions of one partition's Debezium events into versions. A change has its
 * position as its version, so one that the connector repeats loses to a later one. Positions alone
 * are not enough after a snapshot: a transaction that was open during it commits changes from
 * before its position. So a snapshot read raises a floor, and each change at or below the floor
 * gets the next number above it. The field names are part of the lake format.
 *
 * @param afterDelete the last record was a delete, so a tombstone that follows adds nothing
 */
public record SourceVersions(long floor, long highest, boolean afterDelete) {
  static final SourceVersions INITIAL = new SourceVersions(0, 0, false);

  /** An event's version, and the state after it. */
  record Assignment(long version, SourceVersions next) {}

  Assignment assignChange(long position, boolean deleted) {
    long version = Math.max(position, Math.incrementExact(floor));
    long nextFloor = position > floor ? floor : version;
    return new Assignment(
        version, new SourceVersions(nextFloor, Math.max(highest, version), deleted));
  }

  /** For an event that is newer than all before it, whatever its position. */
  Assignment assignNewest(long position) {
    long version = Math.max(position, Math.incrementExact(highest));
    return new Assignment(version, new SourceVersions(version, version, false));
  }

  SourceVersions skipTombstone() {
    return new SourceVersions(floor, highest, false);
  }
}
