package io.snaproll.ingest.source;

import io.snaproll.common.RequestException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes partial rows from the lake's current rows of their keys, with several lookups in
 * flight. The lake has all earlier commits of the source. One thread owns it.
 */
final class OmittedValues {
  private static final int MAX_OPEN_LOOKUP_COUNT = 32;

  private record Lookup(KeyedRecord event, CompletableFuture<List<@Nullable String>> texts) {}

  private final SourceTask task;
  private final RecordCodec codec;
  private final Consumer<KeyedRecord> consumer;
  private final long minSnapshotId;
  private final Deque<Lookup> lookups = new ArrayDeque<>();

  OmittedValues(SourceTask task, Consumer<KeyedRecord> consumer) {
    this.task = task;
    codec = task.createCodec();
    this.consumer = consumer;
    minSnapshotId = task.checkState().progress().snapshotId();
  }

  /** Passes on {@code event}, or later its complete row if it is partial. */
  void addEvent(KeyedRecord event) {
    if (event.kind() != KeyedRecord.Kind.PARTIAL_ROW) {
      consumer.accept(event);
      return;
    }
    while (lookups.size() >= MAX_OPEN_LOOKUP_COUNT) {
      finishLookup();
    }
    startLookup(event);
  }

  void finishLookups() {
    while (!lookups.isEmpty()) {
      finishLookup();
    }
  }

  private void startLookup(KeyedRecord event) {
    lookups.add(
        new Lookup(
            event,
            CompletableFuture.completedFuture(codec.decodeRow(event))
                .thenCompose(key -> task.lake().lookUpRow(key, minSnapshotId))));
  }

  private void finishLookup() {
    Lookup lookup = lookups.remove();
    List<@Nullable String> texts;
    try {
      texts = SourceTask.awaitResult(lookup.texts());
    } catch (RequestException _) {
      task.pauseBeforeRetry();
      startLookup(lookup.event());
      return;
    }
    if (texts.isEmpty()) {
      throw new SourceStoppedException(
          "the log updates %s, which the lake does not have, so it lacks an earlier change"
              .formatted(codec.describeKey(lookup.event())));
    }
    SourceRow row = new SourceRow(codec.getMapping(lookup.event()));
    for (int i = 0; i < Math.min(texts.size(), row.getMapping().table().columns().size()); i++) {
      String text = texts.get(i);
      if (text != null) {
        row.setText(i, text);
      }
    }
    consumer.accept(codec.fillOmitted(lookup.event(), codec.encodeRow(row)));
  }
}
