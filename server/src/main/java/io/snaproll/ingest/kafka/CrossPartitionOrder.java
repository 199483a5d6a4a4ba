package io.snaproll.ingest.kafka;

import com.google.common.collect.Maps;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stops a partition whose versions may be lower than those that its keys got in another partition
 * of the table. A key stays in one partition while the <i>key layout</i> is the same: the topic,
 * its partition count and the encoding of the record key. Across layouts only positions order its
 * changes, and the positions of two source tables have no order. The consumer's thread owns it.
 */
final class CrossPartitionOrder {
  /** Deletes at one position put the versions this little ahead; a new log puts them far ahead. */
  private static final long MAX_VERSION_LEAD = 1 << 10;

  private static final long MAX_GTID_VERSION_LEAD = 64;

  /** Leaves versions for the changes in the earlier layout that other partitions have not read. */
  private static final long LAYOUT_VERSION_DISTANCE = 1L << 41;

  /**
   * PostgreSQL's changes before the previous commit share that commit's version. Those after a
   * change of the layout get this much more, which is less than the length of a commit record.
   */
  private static final long LAYOUT_VERSION_STEP = 16;

  private record Cursor(String topic, DebeziumState state) {}

  private final String table;
  private final String topic;
  private final String cursorName;
  private final Function<String, Map<String, String>> positionsByPrefix;

  /** {@code positionsByPrefix} returns the committed cursors whose names have a prefix. */
  CrossPartitionOrder(
      String table,
      String topic,
      int partition,
      Function<String, Map<String, String>> positionsByPrefix) {
    this.table = table;
    this.topic = topic;
    this.positionsByPrefix = positionsByPrefix;
    cursorName = KafkaPosition.formatCursorName(table, topic, partition);
  }

  /** Stops if another topic feeds the table from another source table, and no skip accepted it. */
  void checkSource(DebeziumState state) {
    if (state.source == null) {
      return;
    }
    List<Cursor> others = loadCursors(name -> !name.equals(topic));
    for (Cursor other : others) {
      if (state.source.equals(other.state.source) || isAccepted(state, other.topic, others)) {
        continue;
      }
      long version =
          others.stream()
              .filter(cursor -> cursor.topic.equals(other.topic))
              .mapToLong(cursor -> cursor.state.sequencer.versions.getHighestVersion())
              .max()
              .orElseThrow();
      if (loadCursors(topic::equals).stream()
          .noneMatch(cursor -> cursor.state.acceptedTopics.contains(other.topic))) {
        throw new PartitionStoppedException(
            ("table %s also has rows from topic %s, and the changes of two source tables cannot be"
                    + " ordered; give each a table of its own. A skip continues above that topic's"
                    + " versions, which is right only if it has ended or shares no key with %s")
                .formatted(table, other.topic, topic),
            accepted -> accepted.acceptTopic(other.topic, version));
      }
      state.acceptTopic(other.topic, version);
    }
  }

  /**
   * Records the first read of a run's initial snapshot of movable rows. It must win over the rows
   * that earlier runs sent to other partitions.
   */
  void recordSnapshotStart(SourcePosition position, String runId, DebeziumState state) {
    VersionSequence versions = state.sequencer.versions;
    long version =
        state.sequencer.runs.getNewestRunId().isEmpty() && versions.getHighestVersion() == 0
            ? 0
            : versions.getHighestVersion() + 1;
    for (Cursor other : loadAllCursors(topic::equals)) {
      version =
          Math.max(
              version,
              other.state.runId == null
                      || other.state.sequencer.runs.isKnown(runId)
                      || other.state.sequencer.runs.isReplaced(runId)
                  ? other.state.restartVersion
                  : other.state.sequencer.versions.getHighestVersion() + 1);
    }
    if (version > 0) {
      state.restartVersion = Math.max(version, position.computeSnapshotFineVersion());
      versions.raiseVersionsForRead(state.restartVersion);
    }
  }

  /**
   * Stops at PostgreSQL's incremental read of a row whose record key is not its primary key, unless
   * changes have their old record key. Debezium needs it to discard a read that a change follows.
   */
  void checkOldRecordKeys(DebeziumState state) {
    if (!state.hasOldRecordKeys
        && loadAllCursors(topic::equals).stream()
            .noneMatch(cursor -> cursor.state.hasOldRecordKeys)) {
      throw new PartitionStoppedException(
          ("no change has shown that the source's REPLICA IDENTITY covers message.key.columns, so"
                  + " this incremental snapshot may undo concurrent updates and deletes in table"
                  + " %s. A skip applies such snapshots from now on; unless the identity covers"
                  + " them, set it to FULL, take another snapshot, and delete the rows that it"
                  + " lacks")
              .formatted(table),
          accepted -> accepted.hasOldRecordKeys = true);
    }
    state.hasOldRecordKeys = true;
  }

  /** A truncate has no key, so its repeat may be in any partition of the topic. */
  boolean hasSkippedTruncate(SourcePosition position, DebeziumState state) {
    return state.hasSkippedTruncate(position)
        || loadCursors(topic::equals).stream()
            .anyMatch(cursor -> cursor.state.hasSkippedTruncate(position));
  }

  private boolean isAccepted(DebeziumState state, String otherTopic, List<Cursor> cursors) {
    return state.acceptedTopics.contains(otherTopic)
        || cursors.stream()
            .anyMatch(
                cursor ->
                    cursor.topic.equals(otherTopic) && cursor.state.acceptedTopics.contains(topic));
  }

  /**
   * Stops at the first new change in a layout if the versions of earlier layouts are ahead of it.
   */
  void checkLayout(
      SourcePosition position, int keyEncoding, int partitionCount, DebeziumState state) {
    int layout = Objects.hash(topic, partitionCount, keyEncoding);
    if (Objects.equals(state.keyLayout, layout)) {
      return;
    }
    VersionSequence versions = state.sequencer.versions;
    long version =
        Math.max(
            state.hasOtherLayout(partitionCount) ? versions.getHighestVersion() : 0,
            findEarlierVersion(position, layout, state));
    versions.recordPartitionCount(partitionCount);
    // A partition's first layout may be the transaction's earlier or its later one.
    long step = LAYOUT_VERSION_STEP / (state.hasOtherLayout(partitionCount) ? 1 : 2);
    boolean sharesVersion =
        keyEncoding != 0
            && position.database() == SourcePosition.Database.POSTGRESQL
            && !position.transaction().isEmpty()
            && position.offset() <= position.segment();
    if ((sharesVersion && hasReachedVersion(position, position.segment() + step, layout, state))
        || version - versions.computeSharedVersion(position)
            > (position.hasGtid() ? MAX_GTID_VERSION_LEAD : MAX_VERSION_LEAD)) {
      throw new PartitionStoppedException(
          ("%s while versions are ahead of source positions, so changes of keys that moved between"
                  + " partitions would be ignored. A skip continues above those versions; send it"
                  + " once the other partitions have read their earlier records")
              .formatted(
                  state.partitionCount != 0 && state.partitionCount < partitionCount
                      ? "the topic grew from %d to %d partitions"
                          .formatted(state.partitionCount, partitionCount)
                      : "the record key's type, the topic or its partition count changed"),
          accepted -> {
            accepted.recordLayout(layout, partitionCount);
            accepted.earlierLayoutVersion = version;
            accepted.sequencer.versions.inheritVersion(version + LAYOUT_VERSION_DISTANCE);
          });
    }
    state.recordLayout(layout, partitionCount);
    if (sharesVersion) {
      versions.raiseVersions(position.segment() + step);
    }
  }

  /** Returns whether the transaction's earlier changes in another layout have such a version. */
  private boolean hasReachedVersion(
      SourcePosition position, long version, int layout, DebeziumState state) {
    return Stream.concat(Stream.of(state), loadCursors(topic::equals).stream().map(Cursor::state))
        .filter(other -> other.keyLayout != null && other.keyLayout != layout)
        .filter(other -> other.sequencer.versions.getHighestVersion() >= version)
        .flatMap(other -> Stream.ofNullable(other.sequencer.order.findLatest()))
        .map(Change::position)
        .anyMatch(last -> last.sharesTransaction(position) && last.offset() < position.offset());
  }

  /**
   * Stops at the create of a movable row if the binlog may be another server's, whose positions do
   * not order it after the row's delete. The partition with that delete may not have read it yet.
   */
  void checkFailover(Change change, DebeziumState state) {
    SourcePosition position = change.position();
    if (state.acceptsUnorderedCreates) {
      return;
    }
    state.mayFollowFailover |=
        hasOtherOrigin(state, position)
            || (!change.runId().equals(state.movableRunId)
                && loadCursors(topic::equals).stream()
                    .anyMatch(cursor -> isAhead(cursor.state, position)));
    state.movableRunId = change.runId();
    if (change.operation().equals("c")
        && (state.mayFollowFailover
            || state.sequencer.versions.computeLead(position) > MAX_VERSION_LEAD)) {
      throw new PartitionStoppedException(
          ("%s may be below the positions before a failover, and the record key is not the primary"
                  + " key of table %s, so the create may lose to a delete in another partition; use"
                  + " that key, or one partition. A skip applies such creates from now on")
              .formatted(position, table),
          accepted -> accepted.acceptsUnorderedCreates = true);
    }
  }

  private static boolean hasOtherOrigin(DebeziumState state, SourcePosition position) {
    Change latest = state.sequencer.order.findLatest();
    return latest != null
        && latest.position().hasGtid()
        && !latest.position().parseGtidOrigin().equals(position.parseGtidOrigin());
  }

  /** Returns whether a partition has seen a failover, or an earlier change at a higher position. */
  private static boolean isAhead(DebeziumState other, SourcePosition position) {
    Change latest = other.sequencer.order.findLatest();
    if (latest == null || !other.sequencer.versions.hasFineScale()) {
      return false;
    }
    boolean precedes =
        hasOtherOrigin(other, position)
            ? latest.position().timeMicros() <= position.timeMicros()
            : latest.position().parseTransactionNumber() < position.parseTransactionNumber();
    return other.sequencer.versions.computeLeadBeforeReads(latest.position()) > MAX_VERSION_LEAD
        || (precedes && position.isBefore(latest.position()));
  }

  /** Returns the highest version that other partitions assigned before {@code layout}. */
  private long findEarlierVersion(SourcePosition position, int layout, DebeziumState state) {
    List<Cursor> cursors = loadCursors(_ -> true);
    long version = 0;
    for (Cursor other : cursors) {
      Integer otherLayout = other.state.keyLayout;
      Change latest = other.state.sequencer.order.findLatest();
      if (Objects.equals(otherLayout, layout)) {
        version = Math.max(version, other.state.earlierLayoutVersion);
      } else if ((other.topic.equals(topic)
              ? otherLayout != null
              : !isAccepted(state, other.topic, cursors))
          && (latest == null || latest.position().timeMicros() <= position.timeMicros())
          && !(other.topic.equals(topic)
              && other.state.sequencer.order.precedesLastPosition(position, 1))) {
        version = Math.max(version, other.state.sequencer.versions.getHighestVersion());
      }
    }
    return version;
  }

  /** Returns the committed positions of all partitions of the topic, by cursor name. */
  Map<String, KafkaPosition> loadTopicPositions() {
    return Maps.transformValues(
        positionsByPrefix.apply(KafkaPosition.formatCursorPrefix(table) + topic + "/"),
        KafkaPosition::decode);
  }

  /** Returns the table's other cursors that have assigned a version. */
  private List<Cursor> loadCursors(Predicate<String> topics) {
    return loadAllCursors(topics).stream()
        .filter(cursor -> cursor.state.sequencer.versions.getHighestVersion() > 0)
        .toList();
  }

  private List<Cursor> loadAllCursors(Predicate<String> topics) {
    String prefix = KafkaPosition.formatCursorPrefix(table);
    List<Cursor> cursors = new ArrayList<>();
    positionsByPrefix
        .apply(prefix)
        .forEach(
            (name, position) -> {
              String otherTopic = name.substring(prefix.length(), name.lastIndexOf('/'));
              DebeziumState state =
                  name.equals(cursorName) || !topics.test(otherTopic)
                      ? null
                      : KafkaPosition.decode(position).debezium;
              if (state != null) {
                cursors.add(new Cursor(otherTopic, state));
              }
            });
    return cursors;
  }
}
