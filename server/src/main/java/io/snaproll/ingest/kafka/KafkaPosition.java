package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.DeleteRetentions.Compaction;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The position of a partition's cursor, which the lake stores as JSON. The thread that decoded it
 * owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
@JsonInclude(JsonInclude.Include.NON_NULL)
public final class KafkaPosition {
  static final String CURSOR_PREFIX = "kafka/";
  private static final int FORMAT_VERSION = 3;

  record RecordDigest(long offset, long hash) {
    static RecordDigest compute(ConsumerRecord<byte[], byte[]> record) {
      Hasher hasher = Hashing.farmHashFingerprint64().newHasher().putLong(record.timestamp());
      Stream.of(record.key(), record.value()).filter(Objects::nonNull).forEach(hasher::putBytes);
      return new RecordDigest(record.offset(), hasher.hash().asLong());
    }
  }

  /** Tells a recreated topic from the one that {@link #offset} belongs to. */
  String topicId = "";

  /** Every record before it is in the lake, in the dead-letter topic or was skipped. */
  long offset;

  /** Of the record before {@link #offset}; it reveals a truncation (KIP-320). */
  @Nullable Integer leaderEpoch;

  /** Reveals a broker that was restored from a backup, which uses its leader epochs again. */
  @Nullable RecordDigest lastRecord;

  /** Without {@link #lastRecord}: no record was found from this offset to {@link #offset}. */
  @Nullable Long startOffset;

  /** The partition has lost records that were read, and may have others from this offset on. */
  @Nullable Long divergentOffset;

  /** Of the reason of the last stop at {@link #offset}, unless a skip has ended that stop. */
  private @Nullable Integer stopHash;

  /** The topic's settings at the stops since the partition's end; later ones restore no record. */
  private @Nullable Compaction stopCompaction;

  /** The settings that the last check has used. */
  private transient @Nullable Compaction checkedCompaction;

  /** An operator has accepted that stop, or any stop at this offset in formats 1 and 2. */
  boolean skipRequested;

  /** How many stops at {@link #offset} a skip has ended. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private int skipCount;

  /**
   * When the Debezium partition was first read, or a loss of its deletes was last accepted. After
   * an upgrade, a time before which no unread tombstone can have begun to expire.
   */
  @Nullable Long readStartMillis;

  /** The cursor had format 2, and the records before it are still to be read for their keys. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean lacksZeroKeyColumns;

  /** Null for plain JSON, and before the first record. */
  @Nullable DebeziumState debezium;

  public static String formatCursorName(String table, String topic, long partition) {
    return formatCursorPrefix(table) + topic + "/" + partition;
  }

  static String formatCursorPrefix(String table) {
    return CURSOR_PREFIX + table + "/";
  }

  static KafkaPosition createInitial(String topicId, long offset) {
    KafkaPosition position = new KafkaPosition();
    position.topicId = topicId;
    position.offset = offset;
    position.startOffset = offset;
    return position;
  }

  public static KafkaPosition decode(String text) {
    JsonNode json = Json.MAPPER.readTree(text);
    int formatVersion = json.path("format").intValue(1);
    if (formatVersion > FORMAT_VERSION) {
      throw RequestException.invalid(
          "a Kafka cursor has format=%d, and this release reads up to %d; upgrade the node"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    KafkaPosition position = Json.MAPPER.treeToValue(json, KafkaPosition.class);
    long highestVersion = json.path("versions").path("highest").longValue(0);
    if (formatVersion == 1 && highestVersion > 0) {
      position.debezium = new DebeziumState();
      position.debezium.sequencer.versions.inheritVersion(highestVersion);
    }
    position.lacksZeroKeyColumns |=
        formatVersion == 2 && position.debezium != null && !position.lacksChangeOrder();
    return position;
  }

  /** Returns whether the Debezium state is still that of format 1. */
  boolean lacksChangeOrder() {
    return debezium != null && debezium.runId == null && leaderEpoch == null;
  }

  public String encode() {
    ObjectNode json = Json.MAPPER.valueToTree(this);
    return Json.MAPPER.writeValueAsString(json.put("format", FORMAT_VERSION));
  }

  public long getOffset() {
    return offset;
  }

  public void requestSkip() {
    skipRequested = true;
  }

  public int getSkipCount() {
    return skipCount;
  }

  public boolean hasStop() {
    return stopHash != null;
  }

  boolean hasStopReason(String reason) {
    return Objects.equals(stopHash, reason.hashCode());
  }

  /** Withdraws a skip that was requested for another reason. */
  void recordStop(String reason) {
    stopHash = reason.hashCode();
    skipRequested = false;
    if (checkedCompaction != null && !checkedCompaction.assumed()) {
      stopCompaction = checkedCompaction;
    }
  }

  /** Returns the topic's {@code current} settings merged with those of the backlog's stops. */
  Optional<Compaction> mergeCompaction(Optional<Compaction> current) {
    Optional<Compaction> merged =
        Stream.concat(current.stream(), Stream.ofNullable(stopCompaction))
            .reduce(Compaction::merge);
    checkedCompaction = merged.orElse(null);
    return merged;
  }

  void recordPartitionEnd() {
    stopCompaction = null;
    checkedCompaction = null;
  }

  boolean tryConsumeSkip(String reason) {
    if (!skipRequested || (hasStop() && !hasStopReason(reason))) {
      return false;
    }
    skipRequested = false;
    stopHash = null;
    skipCount++;
    return true;
  }

  void advancePast(List<ConsumerRecord<byte[], byte[]>> records) {
    ConsumerRecord<byte[], byte[]> last = records.getLast();
    advance(last.offset() + 1, last.leaderEpoch().orElse(null));
    lastRecord = RecordDigest.compute(last);
    startOffset = null;
  }

  void advance(long nextOffset, @Nullable Integer nextLeaderEpoch) {
    skipCount = nextOffset == offset ? skipCount : 0;
    stopHash = null;
    offset = nextOffset;
    leaderEpoch = nextLeaderEpoch;
    divergentOffset = null;
    skipRequested = false;
  }
}
