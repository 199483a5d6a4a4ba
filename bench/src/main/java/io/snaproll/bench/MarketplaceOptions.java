package io.snaproll.bench;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that define the sellers and days of a run. */
final class MarketplaceOptions {
  @Option(
      names = "--seed",
      description = "Seed of all random choices. Default: a new one.",
      showDefaultValue = Visibility.NEVER)
  private long seed = new SplittableRandom().nextLong(Long.MAX_VALUE);

  @Option(names = "--sellers", description = "Sellers.", converter = Main.PositiveInt.class)
  private int sellerCount = 60_000;

  @Option(names = "--days", description = "Days of history.", converter = Main.PositiveInt.class)
  private int dayCount = 400;

  Marketplace.Definition createDefinition(CommandSpec spec) {
    Main.requireOption(
        spec,
        sellerCount >= TileType.TEN_SELLERS.sellerCount,
        "--sellers=%d must be at least 10".formatted(sellerCount));
    Main.requireOption(
        spec, dayCount <= 10_000, "--days=%d must be at most 10000".formatted(dayCount));
    return new Marketplace.Definition(seed, sellerCount, dayCount, LocalDate.now(ZoneOffset.UTC));
  }
}
