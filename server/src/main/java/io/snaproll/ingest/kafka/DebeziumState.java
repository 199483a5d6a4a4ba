package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's earlier Debezium records imply for the later ones. It is stored in the
 * partition's cursor, so the result does not depend on where a consumer starts. The consumer's
 * thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class DebeziumState {
  /** How a position becomes a version; see {@link SourcePosition}. It never returns to PLAIN. */
  enum VersionScale {
    PLAIN,
    FINE
  }

  /** Whether a value that equals its nullable column's default is that value, and not a NULL. */
  enum DefaultValues {
    AMBIGUOUS,
    PROVEN,
    ACCEPTED
  }

  ChangeOrder order = new ChangeOrder();

  /** The lowest version with which the next event wins over all earlier ones of the partition. */
  long nextVersion;

  VersionScale versionScale = VersionScale.PLAIN;

  /** The topic's partition count at the last change, or 0. */
  int partitionCount;

  /** The hash of the last record's key, if that record was a delete. */
  @Nullable Long deletedKeyHash;

  /** The hash of the last applied change's key, if that change was a delete. */
  @Nullable Long appliedDeleteKeyHash;

  /** The connector run that wrote the last record: empty if unknown, null without a record. */
  @Nullable String runId;

  DefaultValues defaultValues = DefaultValues.AMBIGUOUS;

  /** Exceptions to the rule that a row needs the columns of CREATE TABLE, and no added one. */
  Map<String, Boolean> requiredColumns = new TreeMap<>();

  /** The range of the positions' plain versions of the changes that were skipped or invalid. */
  long firstPassedVersion;

  long lastPassedVersion;

  DebeziumState copy() {
    DebeziumState copy = new DebeziumState();
    copy.order = order.copy();
    copy.nextVersion = nextVersion;
    copy.versionScale = versionScale;
    copy.partitionCount = partitionCount;
    copy.deletedKeyHash = deletedKeyHash;
    copy.appliedDeleteKeyHash = appliedDeleteKeyHash;
    copy.runId = runId;
    copy.defaultValues = defaultValues;
    copy.requiredColumns = new TreeMap<>(requiredColumns);
    copy.firstPassedVersion = firstPassedVersion;
    copy.lastPassedVersion = lastPassedVersion;
    return copy;
  }

  /** After a dropped delete, compaction may have removed a later delete of the same key. */
  void recordGap() {
    order.recordGap();
    if (order.isReplaying()) {
      deletedKeyHash = null;
    }
  }

  void recordPassed(SourcePosition change) {
    long version = change.computeVersion();
    if (lastPassedVersion == 0 || version < lastPassedVersion) {
      firstPassedVersion = version;
    }
    lastPassedVersion = version;
  }

  boolean mayHavePassed(SourcePosition change) {
    long version = change.computeVersion();
    return version >= firstPassedVersion && version <= lastPassedVersion;
  }

  long computePositionVersion(SourcePosition change) {
    return versionScale == VersionScale.FINE
        ? change.computeFineVersion()
        : change.computeVersion();
  }

  /** Between equal versions a delete wins, and otherwise the later event. */
  long assignVersion(long positionVersion, boolean deleted) {
    long version = Math.max(positionVersion, nextVersion);
    nextVersion = deleted ? Math.incrementExact(version) : version;
    return version;
  }
}
