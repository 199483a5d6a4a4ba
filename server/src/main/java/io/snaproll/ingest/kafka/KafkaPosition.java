package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.migration.LegacyDebeziumState;
import io.snaproll.lake.CursorUpdate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  private static final int FORMAT_VERSION = 4;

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

  /** No skip can end that stop. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private boolean stopUnskippable;

  /** An operator has accepted that stop, or any stop at this offset in formats 1 and 2. */
  boolean skipRequested;

  /** How many stops at {@link #offset} a skip has ended. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private int skipCount;

  /** Whether the cursor has ever passed a record, so that the table may have its rows. */
  boolean hasRows;

  /** The table's other topics, whose versions an operator has accepted. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Set<String> acceptedTopicIds = new TreeSet<>();

  /** Null for plain JSON. */
  @Nullable DebeziumState debezium;

  /** Null once the topic is read with offsets as versions. */
  @Nullable LegacyDebeziumState legacyDebezium;

  private transient boolean earlierFormat;

  public static String formatCursorName(String table, String topic, long partition) {
    return formatCursorPrefix(table) + topic + "/" + partition;
  }

  static String formatCursorPrefix(String table) {
    return CursorUpdate.formatKafkaPrefix(table);
  }

  static String parseTopicName(String cursorName) {
    int end = cursorName.lastIndexOf('/');
    return cursorName.substring(cursorName.lastIndexOf('/', end - 1) + 1, end);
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
    if (formatVersion == FORMAT_VERSION) {
      return Json.MAPPER.treeToValue(json, KafkaPosition.class);
    }
    LegacyDebeziumState legacy = LegacyDebeziumState.find(json);
    KafkaPosition position =
        Json.MAPPER.treeToValue(json.asObject().without("debezium"), KafkaPosition.class);
    position.legacyDebezium = legacy;
    position.hasRows = position.offset > 0 || position.lastRecord != null || legacy != null;
    position.earlierFormat = true;
    return position;
  }

  boolean hasEarlierFormat() {
    return earlierFormat;
  }

  DebeziumState getDebezium() {
    return Objects.requireNonNull(debezium);
  }

  @Nullable Long findVersionBase() {
    return debezium == null ? null : debezium.versionBase;
  }

  /** Returns whether the table may have rows whose versions a node has assigned. */
  boolean hasAssignedVersions() {
    return legacyDebezium != null || (hasRows && findVersionBase() != null);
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

  public boolean acceptsSkip() {
    return !stopUnskippable;
  }

  /** Withdraws a skip that was requested for another reason. */
  void recordStop(PartitionStoppedException stop) {
    stopHash = stop.getReason().hashCode();
    stopUnskippable = !stop.isSkippable();
    skipRequested = false;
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
    hasRows = true;
  }

  void advance(long nextOffset, @Nullable Integer nextLeaderEpoch) {
    skipCount = nextOffset == offset ? skipCount : 0;
    stopHash = null;
    stopUnskippable = false;
    offset = nextOffset;
    leaderEpoch = nextLeaderEpoch;
    divergentOffset = null;
    skipRequested = false;
  }
}
