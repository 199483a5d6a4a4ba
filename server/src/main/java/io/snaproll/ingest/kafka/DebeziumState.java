package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.common.Json;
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
  /** Whether a value that equals its nullable column's default is that value, and not a NULL. */
  enum DefaultValues {
    AMBIGUOUS,
    PROVEN,
    ACCEPTED
  }

  RowSequencer sequencer = new RowSequencer();
  KeyMoves keyMoves = new KeyMoves();

  /** The topic's partition count at the last change, or 0. */
  int partitionCount;

  /** The hash of the last record's key, if that record was a delete. */
  @Nullable Long deletedKeyHash;

  /** The connector run that wrote the last record: empty if unknown, null without a record. */
  @Nullable String runId;

  DefaultValues defaultValues = DefaultValues.AMBIGUOUS;

  /** Exceptions to the rule that a row needs the columns of CREATE TABLE, and no added one. */
  Map<String, Boolean> requiredColumns = new TreeMap<>();

  DebeziumState copy() {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(this), DebeziumState.class);
  }

  /** Compaction may have removed a create and a later delete of the key of the last delete. */
  void recordGap() {
    sequencer.recordGap();
    if (sequencer.order.isReplaying()) {
      deletedKeyHash = null;
    }
  }
}
