package io.snaproll.bench;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.SplittableRandom;

/** The demo's events in the normalized schema. Its days end with that of the start. */
final class NormalizedDemoEvents extends DemoEvents {
  private static final int PRODUCT_COUNT = 4000;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final EventEncoder encoder;
  private final EventSequence generator;

  NormalizedDemoEvents(int historyEventCount) {
    SplittableRandom random = new SplittableRandom();
    long seed = random.nextLong();
    int historyOrderCount = NormalizedGenerator.estimateOrderCount(historyEventCount);
    NormalizedRows rows =
        new NormalizedRows(
            seed,
            createMarketplace(DAY_COUNT, today),
            PRODUCT_COUNT,
            orderIndex -> {
              double extraShare = orderIndex < historyOrderCount ? 0 : LIVE_SHARE_OF_TODAY;
              return drawDate(new SplittableRandom(seed + orderIndex), today, extraShare)
                  .toEpochDay();
            });
    encoder = new NormalizedEncoder(rows);
    generator = new NormalizedGenerator(rows, random, System::nanoTime);
  }

  @Override
  String readSchema() {
    return Dataset.readNormalizedSchema();
  }

  @Override
  LocalDate getToday() {
    return today;
  }

  @Override
  byte[] encodeHistoryEvents(int eventCount) {
    return encoder.encodeEvents(generator.generateHistoryEvents(eventCount));
  }

  @Override
  byte[] encodeLiveEvents(int eventCount) {
    return encoder.encodeEvents(generator.generateLiveEvents(eventCount));
  }
}
