package io.snaproll.bench;

import static io.snaproll.bench.Dimension.CATEGORY;
import static io.snaproll.bench.Dimension.CURRENCY;
import static io.snaproll.bench.Dimension.DAY;
import static io.snaproll.bench.Dimension.PRODUCT;
import static io.snaproll.bench.Dimension.REASON;
import static io.snaproll.bench.Dimension.REGION;
import static io.snaproll.bench.Dimension.SELLER;
import static io.snaproll.bench.Dimension.TIER;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The views of the normalized schema. The marketplace schema has the first two. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum View {
  SELLER_DAILY_REVENUE(
      List.of(SELLER, DAY, CURRENCY), "order_count", "gross_cents", "refund_cents", "net_cents"),
  SELLER_DAILY_REFUNDS(List.of(SELLER, DAY, CURRENCY, REASON), "refund_count", "refund_cents"),
  SELLER_DAILY_USD(List.of(SELLER, DAY), "gross_usd_cents"),
  SELLER_DAILY_BUYERS(List.of(SELLER, DAY), "buyer_count"),
  SELLER_DAILY_ORDER_VALUES(List.of(SELLER, DAY, CURRENCY), "mean_cents", "max_cents") {
    // The model stores the count, the sum and the maximum.
    @Override
    List<?> computeMeasures(long[] storedValues) {
      BigDecimal mean =
          BigDecimal.valueOf(storedValues[1])
              .divide(BigDecimal.valueOf(storedValues[0]), MEAN_SCALE, RoundingMode.HALF_UP);
      return List.of(mean, storedValues[2]);
    }
  },
  SELLER_PRODUCT_SALES(List.of(SELLER, PRODUCT, DAY, CURRENCY), "unit_count", "sales_cents"),
  REGION_DAILY_REVENUE(List.of(REGION, TIER, DAY, CURRENCY), "order_count", "net_cents"),
  CATEGORY_DAILY_SALES(List.of(CATEGORY, DAY, CURRENCY), "unit_count", "sales_cents");

  static final List<View> ALL = List.of(values());
  private static final int MEAN_SCALE = 6;

  final List<Dimension> dimensions;
  final List<String> measureNames;
  private final String sqlName = name().toLowerCase(Locale.ROOT);

  View(List<Dimension> dimensions, String... measureNames) {
    this.dimensions = dimensions;
    this.measureNames = List.of(measureNames);
  }

  /** Converts what a {@link ViewModel} stores for a group to the values of the measures. */
  List<?> computeMeasures(long[] storedValues) {
    return Arrays.stream(storedValues).boxed().toList();
  }

  /** The view that this one reads, if any. */
  Optional<View> findInputView() {
    return switch (this) {
      case REGION_DAILY_REVENUE -> Optional.of(SELLER_DAILY_REVENUE);
      case CATEGORY_DAILY_SALES -> Optional.of(SELLER_PRODUCT_SALES);
      default -> Optional.empty();
    };
  }

  boolean hasSellers() {
    return dimensions.contains(SELLER);
  }

  /** Removes the statements of {@code script} that create or grant a view outside {@code views}. */
  static String removeOtherViews(String script, List<View> views) {
    String result = script;
    for (View view : ALL) {
      if (!views.contains(view)) {
        String statement = "(CREATE (MATERIALIZED )?VIEW|GRANT SELECT ON) " + view + "\\b[^;]*;";
        result = result.replaceAll(statement, "");
      }
    }
    return result;
  }

  @Override
  public String toString() {
    return sqlName;
  }
}
