package io.snaproll.bench;

import static java.util.Objects.requireNonNullElse;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that define the workload, sellers and days of a run. */
final class MarketplaceOptions {
  private static final int MAX_DENSE_ORDER_COUNT = 1_000_000_000;
  private static final int PRODUCTION_PIN_COUNT = 20;

  @Option(names = "--workload", description = "The workload: ${COMPLETION-CANDIDATES}.")
  WorkloadKind workloadKind = WorkloadKind.STANDARD;

  @Option(
      names = "--pins",
      description =
          "Pins that the sender of events holds and reads. Default: 20 in production, else 0.")
  private @Nullable Integer pinCount;

  @Option(
      names = "--seed",
      description = "Seed of all random choices. Default: a new one.",
      showDefaultValue = Visibility.NEVER)
  private long seed = new SplittableRandom().nextLong(Long.MAX_VALUE);

  @Option(names = "--sellers", description = "Sellers.", converter = Main.PositiveInt.class)
  private int sellerCount = 60_000;

  @Option(names = "--days", description = "Days of history.", converter = Main.PositiveInt.class)
  private int dayCount = 400;

  @Option(
      names = "--hot-seller",
      description = "Gives 30%% of all orders to the seller that is read most.")
  private boolean hasHotSeller;

  Marketplace.Definition createDefinition(CommandSpec spec) {
    Main.requireOption(
        spec,
        sellerCount >= TileType.TEN_SELLERS.sellerCount && sellerCount <= Dimension.MAX_ID,
        "--sellers=%d must be from 10 to %d".formatted(sellerCount, Dimension.MAX_ID));
    Main.requireOption(
        spec, dayCount <= 10_000, "--days=%d must be at most 10000".formatted(dayCount));
    Main.requireOption(
        spec,
        !isProduction() || (long) sellerCount * dayCount <= MAX_DENSE_ORDER_COUNT,
        "--sellers=%d times --days=%d must be at most %d"
            .formatted(sellerCount, dayCount, MAX_DENSE_ORDER_COUNT));
    Main.requireOption(spec, getPinCount() >= 0, "--pins=" + pinCount + " must be at least 0");
    return new Marketplace.Definition(
        seed, sellerCount, dayCount, LocalDate.now(ZoneOffset.UTC), hasHotSeller);
  }

  boolean isNormalized() {
    return workloadKind == WorkloadKind.NORMALIZED;
  }

  boolean isProduction() {
    return workloadKind == WorkloadKind.PRODUCTION;
  }

  /** The model needs about 0.1 s for a top 10 over 125,000 sellers with a dense history. */
  SessionGroup.Sampling chooseSampling() {
    return isProduction() && sellerCount > 125_000
        ? SessionGroup.Sampling.SPARSE
        : SessionGroup.Sampling.DENSE;
  }

  int getPinCount() {
    return requireNonNullElse(pinCount, isProduction() ? PRODUCTION_PIN_COUNT : 0);
  }

  /** A process that loads no skewed history loads no dense one either. */
  HistorySize getHistorySize(int skewedOrderCount) {
    return new HistorySize(
        isProduction() && skewedOrderCount > 0 ? sellerCount * dayCount : 0, skewedOrderCount);
  }
}
