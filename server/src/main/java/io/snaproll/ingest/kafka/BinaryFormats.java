package io.snaproll.ingest.kafka;

import org.jspecify.annotations.Nullable;

/** Names the formats that are common in Kafka and that no JSON text begins like. */
final class BinaryFormats {
  /** A schema registry's magic byte and schema id; Avro's own headers are no longer. */
  private static final int MIN_LENGTH = 5;

  private BinaryFormats() {}

  static void checkNotBinary(byte @Nullable [] data) {
    if (data == null || data.length < MIN_LENGTH) {
      return;
    }
    if (data[0] == 0) {
      throw createFailure(
          "begins with a schema registry's magic byte 0, as Avro or Protobuf records do");
    }
    if ((data[0] == (byte) 0xc3 && data[1] == 1)
        || (data[0] == 'O' && data[1] == 'b' && data[2] == 'j' && data[3] == 1)) {
      throw createFailure("is Avro");
    }
  }

  private static IllegalArgumentException createFailure(String finding) {
    return new IllegalArgumentException(
        "the record %s; this topic is read as JSON, and only --kafka-avro reads rows in Avro, with a schema registry's framing"
            .formatted(finding));
  }
}
