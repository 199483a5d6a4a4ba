package io.snaproll.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that only the normalized workload has. */
final class NormalizedOptions {
  @Option(
      names = "--views",
      paramLabel = "NAME",
      split = ",",
      description =
          "The views of the normalized workload to create, query and check:"
              + " ${COMPLETION-CANDIDATES}. Default: all.")
  private List<View> selectedViews = new ArrayList<>();

  @Option(
      names = "--products",
      description = "Products of the normalized workload.",
      converter = Main.PositiveInt.class)
  private int productCount = 2_000_000;

  /** The selected views and those that they read, in the order of the schema. */
  List<View> listViews() {
    List<View> views = new ArrayList<>(selectedViews.isEmpty() ? View.ALL : selectedViews);
    selectedViews.forEach(view -> view.findInputView().ifPresent(views::add));
    return views.stream().distinct().sorted().toList();
  }

  void requireUnused(CommandSpec spec) {
    for (String name : List.of("--views", "--products")) {
      Main.requireOption(
          spec,
          !spec.commandLine().getParseResult().hasMatchedOption(name),
          name + " needs --workload=normalized");
    }
  }

  Dataset createDataset(
      CommandSpec spec, Marketplace marketplace, int historyEventCount, SplittableRandom random) {
    validateProductCount(spec, marketplace);
    return Dataset.createNormalized(
        marketplace, productCount, historyEventCount, listViews(), random);
  }

  Recording.NormalizedSource createSource(CommandSpec spec, Marketplace marketplace, long seed) {
    validateProductCount(spec, marketplace);
    return new Recording.NormalizedSource(seed, productCount, listViews());
  }

  private void validateProductCount(CommandSpec spec, Marketplace marketplace) {
    Main.requireOption(
        spec,
        productCount >= marketplace.getSellerCount() && productCount <= Dimension.MAX_ID,
        "--products=%d must be from --sellers=%d to %d"
            .formatted(productCount, marketplace.getSellerCount(), Dimension.MAX_ID));
  }
}
