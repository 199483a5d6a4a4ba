package io.snaproll.ingest.source;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Divides records into lists that {@link SourceLimits#fillsPart} bounds. One thread owns it. */
final class PartCollector {
  private final SourceLimits limits;
  private final Consumer<List<KeyedRecord>> consumer;
  private List<KeyedRecord> records = new ArrayList<>();
  private long sizeBytes;

  PartCollector(SourceLimits limits, Consumer<List<KeyedRecord>> consumer) {
    this.limits = limits;
    this.consumer = consumer;
  }

  void addRecord(KeyedRecord record) {
    records.add(record);
    sizeBytes += record.estimateSizeBytes();
    if (limits.fillsPart(records.size(), sizeBytes)) {
      flushPart();
    }
  }

  void flushPart() {
    if (!records.isEmpty()) {
      consumer.accept(records);
      records = new ArrayList<>();
      sizeBytes = 0;
    }
  }
}
