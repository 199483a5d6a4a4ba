package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.common.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's earlier Debezium records imply for the later ones. It is stored in the
 * partition's cursor, so the result does not depend on where a consumer starts. The consumer's
 * thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class DebeziumState {
  private static final int MAX_KEY_ENCODING_COUNT = 4;
  private static final int MAX_TRUNCATE_COUNT = 8;

  /** Whether a value that equals its nullable column's default is that value, and not a NULL. */
  enum DefaultValues {
    AMBIGUOUS,
    PROVEN,
    ACCEPTED
  }

  RowSequencer sequencer = new RowSequencer();
  KeyMoves keyMoves = new KeyMoves();
  KeyMoves repeatedKeyMoves = new KeyMoves();
  OldKeyVersions oldKeyVersions = new OldKeyVersions();
  BinlogDeleteVersions binlogDeleteVersions = new BinlogDeleteVersions();
  KnownKeys knownKeys = new KnownKeys();
  AmbiguousValues ambiguousValues = new AmbiguousValues();
  DecimalScales decimalScales = new DecimalScales();
  KeyEncodingGaps keyEncodingGaps = new KeyEncodingGaps();
  SplitUpdates splitUpdates = new SplitUpdates();
  InitialSnapshots initialSnapshots = new InitialSnapshots();

  /** The last truncates that an operator has skipped; see {@link SourcePosition#formatEventId}. */
  private List<String> truncateIds = new ArrayList<>();

  /** The connector's name and the source table in the first envelope. */
  @Nullable String source;

  /** The table's other topics that an operator has accepted. */
  Set<String> acceptedTopics = new TreeSet<>();

  /** A hash of what decided the partition of the last change; see {@link CrossPartitionOrder}. */
  @Nullable Integer keyLayout;

  /** The highest version of an earlier layout, if that was ahead of the positions. */
  long earlierLayoutVersion;

  /** The version of the last snapshot of movable rows with which a restarted connector began. */
  long restartVersion;

  /** The topic's partition count at the last change, or 0. */
  int partitionCount;

  /** The hash of the last record's key, if that record was a delete. */
  @Nullable Long deletedKeyHash;

  /** The run of the last record that was not fenced: empty if unknown, null without a record. */
  @Nullable String runId;

  /** The last encodings of the record key, in the order in which the connector used them. */
  private List<Integer> keyEncodings = new ArrayList<>();

  /** The highest producer timestamp of all records, and of those up to the last change. */
  private long maxTimestampMillis;

  private long changeTimestampMillis;

  DefaultValues defaultValues = DefaultValues.AMBIGUOUS;

  /** Exceptions to the rule that a row needs the columns of CREATE TABLE, and no added one. */
  Map<String, Boolean> requiredColumns = new TreeMap<>();

  /** The key columns that a row has had a value in that looks like a placeholder. */
  Set<String> zeroKeyColumns = new TreeSet<>();

  /**
   * An operator has accepted the creates of movable rows whose versions are not their positions.
   */
  boolean acceptsUnorderedCreates;

  /** The run of the last change of a movable row, and whether a failover may have preceded one. */
  @Nullable String movableRunId;

  boolean mayFollowFailover;

  /** A change or an operator has confirmed that PostgreSQL logs the old message.key.columns. */
  boolean hasOldRecordKeys;

  DebeziumState copy() {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(this), DebeziumState.class);
  }

  void acceptTopic(String topic, long highestVersion) {
    acceptedTopics.add(topic);
    sequencer.versions.inheritVersion(highestVersion);
  }

  void recordTruncate(SourcePosition position) {
    truncateIds.add(position.formatEventId());
    if (truncateIds.size() > MAX_TRUNCATE_COUNT) {
      truncateIds.removeFirst();
    }
  }

  boolean hasSkippedTruncate(SourcePosition position) {
    return truncateIds.contains(position.formatEventId());
  }

  void recordLayout(int layout, int newPartitionCount) {
    if (hasOtherLayout(newPartitionCount)) {
      sequencer.recordLayoutChange();
      knownKeys.disableCheck();
    }
    sequencer.versions.recordPartitionCount(newPartitionCount);
    keyLayout = layout;
    partitionCount = newPartitionCount;
  }

  /** Requires that {@link #keyLayout} is not the next change's. Format 2 has only the count. */
  boolean hasOtherLayout(int newPartitionCount) {
    return keyLayout != null || (partitionCount != 0 && partitionCount != newPartitionCount);
  }

  /**
   * Returns whether a record is from before the latest change, unless its position shows otherwise:
   * a later run has replaced its run, or its key has an encoding that the connector has left.
   */
  boolean isFenced(String recordRunId, int keyEncoding) {
    return (sequencer.runs.isReplaced(recordRunId) && !sequencer.order.isLatestRun(recordRunId))
        || hasLeftEncoding(keyEncoding);
  }

  long getFencedVersion(String recordRunId, int keyEncoding) {
    return hasLeftEncoding(keyEncoding) ? 0 : sequencer.runs.getReplacedVersion(recordRunId);
  }

  /** Stops at a fenced read whose position neither follows nor precedes the earlier records. */
  void checkUnorderedRead(String recordRunId, int keyEncoding) {
    sequencer.runs.checkOrder(recordRunId, true);
    if (hasLeftEncoding(keyEncoding) && !sequencer.runs.isReplaced(recordRunId)) {
      throw new PartitionStoppedException(
          "the read's key has a type that the connector had left, and its position does not show"
              + " whether that type has returned. A skip applies such reads; if the type has not"
              + " returned, take a snapshot afterwards",
          accepted -> accepted.recordKeyEncoding(keyEncoding));
    }
  }

  private boolean hasLeftEncoding(int keyEncoding) {
    return keyEncodings.contains(keyEncoding) && keyEncodings.getLast() != keyEncoding;
  }

  /** An encoding of 0 does not select the record's partition. */
  void recordKeyEncoding(int keyEncoding) {
    if (keyEncoding != 0) {
      keyEncodings.remove(Integer.valueOf(keyEncoding));
      keyEncodings.add(keyEncoding);
    }
    if (keyEncodings.size() > MAX_KEY_ENCODING_COUNT) {
      keyEncodings.removeFirst();
    }
  }

  boolean hasChangedEncoding(int keyEncoding) {
    return keyEncodings.size() > 1 || isOtherEncoding(keyEncoding);
  }

  boolean isOtherEncoding(int keyEncoding) {
    return !keyEncodings.isEmpty() && keyEncodings.getLast() != keyEncoding;
  }

  boolean isNewRun(String recordRunId) {
    return !recordRunId.equals(runId) && !sequencer.runs.isKnown(recordRunId);
  }

  void recordRun(String recordRunId) {
    sequencer.recordRun(recordRunId);
    runId = recordRunId;
  }

  /**
   * Returns whether the record may be a producer's second copy of one before the last change. A
   * copy has the timestamp of its original, unless the broker has replaced it.
   */
  boolean mayBeResent(ConsumerRecord<byte[], byte[]> record) {
    return sequencer.order.findLatest() != null
        && (record.timestampType() != TimestampType.CREATE_TIME
            || record.timestamp() <= changeTimestampMillis);
  }

  /** No run replays a read, so one of a run that has caught up shows that its encoding is back. */
  void recordReadEncoding(
      ConsumerRecord<byte[], byte[]> record, String recordRunId, int keyEncoding) {
    if (!mayBeResent(record)
        && sequencer.order.isCaughtUp(recordRunId)
        && hasLeftEncoding(keyEncoding)
        && !sequencer.runs.isReplaced(recordRunId)) {
      recordKeyEncoding(keyEncoding);
    }
  }

  long getMaxTimestampMillis() {
    return maxTimestampMillis;
  }

  void recordTimestamp(ConsumerRecord<byte[], byte[]> record, boolean isChange) {
    maxTimestampMillis = Math.max(maxTimestampMillis, record.timestamp());
    if (isChange) {
      changeTimestampMillis = maxTimestampMillis;
    }
  }

  /** Records that a record was skipped, invalid or lost. */
  void recordPassedRecord() {
    knownKeys.disableCheck();
    keyMoves.recordPassedRecord();
    repeatedKeyMoves.recordPassedRecord();
  }

  /** Compaction may have removed a create and a later delete of the key of the last delete. */
  void recordGap() {
    sequencer.recordGap();
    knownKeys.recordGap();
    keyEncodingGaps.recordGap(maxTimestampMillis);
    splitUpdates.recordGap();
    keyMoves.recordGap();
    repeatedKeyMoves.recordGap();
    if (sequencer.order.isReplaying()) {
      deletedKeyHash = null;
    }
  }
}
