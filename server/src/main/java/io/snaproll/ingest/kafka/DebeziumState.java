package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.common.Json;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cursor that only a Debezium topic has. The consumer's thread owns it. The field
 * names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
@JsonInclude(JsonInclude.Include.NON_NULL)
final class DebeziumState {
  /** A row's version is this plus its record's offset. Null if the version is a column. */
  @Nullable Long versionBase;

  /** The topic's partition count when the records were read, or 0. */
  int partitionCount;

  /** Of the last record key's schema, if that key selects one of several partitions. */
  @Nullable Integer keySchemaHash;

  /** An operator has confirmed that this schema is the topic's newest. */
  boolean keySchemaAccepted;

  /** The hash of the last record's key, if that record was a delete. */
  @Nullable Long deletedKeyHash;

  /** No tombstone after the cursor can have begun to expire before this time. */
  long completeMillis;

  /** The lowest delete.retention.ms that the topic was seen to have since then, while compacted. */
  @Nullable Long minRetentionMillis;

  /** A stop has found that a tombstone may have expired; no later setting restores it. */
  boolean mayLackDeletes;

  /** The kinds of doubtful values that an operator has accepted. */
  Set<String> acceptedValues = new TreeSet<>();

  /** The columns that ALTER TABLE has added and that a record has had. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Set<Integer> seenColumnIndexes = new TreeSet<>();

  void forgetPartitioning() {
    partitionCount = 0;
    keySchemaHash = null;
    keySchemaAccepted = false;
  }

  DebeziumState copy() {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(this), DebeziumState.class);
  }
}
