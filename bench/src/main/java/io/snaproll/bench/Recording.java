package io.snaproll.bench;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one generator process did, as gzipped JSON Lines that start with a {@link Header}. The gzip
 * trailer is the checksum, and also tells a finished recording from an interrupted one.
 * Thread-safe.
 */
final class Recording implements AutoCloseable {
  private static final int FORMAT_VERSION = 3;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultVisibility(
              rules ->
                  rules.withFieldVisibility(Visibility.ANY).withGetterVisibility(Visibility.NONE))
          .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
          .build();

  /** One line. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Entry {}

  record Header(int formatVersion, Marketplace.Definition marketplace) implements Entry {}

  /**
   * Determines the events of a process, together with the sizes that it asked its generator for.
   * {@code normalized} is null in the other workloads.
   */
  record EventSource(
      long seed, HistorySize history, int requestRate, @Nullable NormalizedSource normalized)
      implements Entry {
    Orders createOrders(Marketplace marketplace) {
      return new Orders(seed, marketplace, history);
    }

    NormalizedRows createRows(Marketplace marketplace) {
      NormalizedSource shared = requireNonNull(normalized);
      int orderCount = NormalizedGenerator.estimateOrderCount(history.countOrders());
      return new NormalizedRows(
          seed, shared.dimensionSeed(), marketplace, shared.productCount(), orderCount);
    }

    EventEncoder createEncoder(Marketplace marketplace) {
      return normalized == null
          ? createOrders(marketplace)
          : new NormalizedEncoder(createRows(marketplace));
    }

    /**
     * Only a process with a history writes sellers, products and rates. Its clock counts requests,
     * so that a replay repeats it.
     */
    EventSequence createGenerator(Marketplace marketplace) {
      SplittableRandom random = new SplittableRandom(seed);
      if (normalized == null) {
        return new EventGenerator(random, history);
      }
      AtomicLong requestCount = new AtomicLong();
      LongSupplier nanoClock = () -> requestCount.getAndIncrement() * 1_000_000_000 / requestRate;
      return new NormalizedGenerator(
          createRows(marketplace), random, history.countOrders() > 0 ? nanoClock : null);
    }

    int countHistoryEvents(Marketplace marketplace) {
      int eventCount = history.countOrders();
      return normalized == null || eventCount == 0
          ? eventCount
          : eventCount + createRows(marketplace).countDimensionRows();
    }
  }

  /** What all processes of a normalized run must agree on. */
  record NormalizedSource(long dimensionSeed, int productCount, List<View> views) {}

  /** The normalized generator may return a few events more or fewer than {@code eventCount}. */
  record Request(long requestId, int eventCount) implements Entry {}

  record Acknowledgement(long requestId, long snapshotId) implements Entry {}

  /** The events of the second that begins at {@code start}. */
  record EventSecond(Instant start, int eventRate, EventStats stats) implements Entry {}

  /** A step as every generator of it was told to run it; {@code queryRate} is their sum. */
  record Step(Instant start, Duration duration, int queryRate, int generatorCount) {}

  record StepShare(Step step, QueryStats stats, long cpuNanos) implements Entry {}

  /** Marks the tiles of a recording as sent to the fixed-body server. */
  record FixedBodyControl() implements Entry {}

  /** {@code step} is null for a read at a pin. */
  record Sample(@Nullable Step step, Tile tile, long snapshotId, String body) implements Entry {}

  private final SequenceWriter writer;

  Recording(Path file, Marketplace.Definition marketplace) {
    try {
      OutputStream output = new GZIPOutputStream(Files.newOutputStream(file, CREATE_NEW));
      writer = MAPPER.writerFor(Entry.class).withRootValueSeparator("\n").writeValues(output);
    } catch (IOException e) {
      throw new RunFailedException("--output=%s cannot be created: %s".formatted(file, e));
    }
    appendEntry(new Header(FORMAT_VERSION, marketplace));
  }

  synchronized void appendEntry(Entry entry) {
    writer.write(entry);
  }

  /** Returns the entries, of which the first is the header. */
  static List<Entry> readEntries(Path file) {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      List<Entry> entries = MAPPER.readerFor(Entry.class).<Entry>readValues(input).readAll();
      if (entries.isEmpty()
          || !(entries.getFirst() instanceof Header header)
          || header.formatVersion() != FORMAT_VERSION) {
        throw new RunFailedException(file + " is not a recording of version " + FORMAT_VERSION);
      }
      return entries;
    } catch (IOException | JacksonException e) {
      throw new RunFailedException(file + " is not a finished recording: " + e.getMessage());
    }
  }

  @Override
  public synchronized void close() {
    writer.close();
  }
}
