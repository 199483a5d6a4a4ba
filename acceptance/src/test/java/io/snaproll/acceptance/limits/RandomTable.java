package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.limits.RandomSizes.drawSize;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The DDL of a table {@code t}, whose columns after the key and the version are nullable. */
record RandomTable(int keyPaddingLength, List<ColumnType> columnTypes) {
  /** One group, whose sums the test can predict. */
  static final String CONTROL_VIEW_DDL =
      "CREATE MATERIALIZED VIEW control AS SELECT version >= 0 AS is_valid, COUNT(*) AS row_count,"
          + " SUM(version) AS version_sum FROM t GROUP BY 1;\n";

  static final int MAX_TEXT_PADDING_LENGTH = 65_535 - 7;

  private static final int MAX_COLUMN_COUNT = 500;
  private static final int MAX_DIMENSION_COUNT = 8;
  private static final int MAX_MEASURE_COUNT = 40;
  private static final int MAX_CONDITION_COUNT = 100;

  enum ColumnType {
    BIGINT,
    VARCHAR,
    DATE
  }

  static RandomTable draw(RandomGenerator random) {
    List<ColumnType> types = new ArrayList<>(List.of(ColumnType.values()));
    for (int count = drawSize(random, MAX_COLUMN_COUNT); types.size() < count; ) {
      types.add(types.get(random.nextInt(ColumnType.values().length)));
    }
    return new RandomTable(
        random.nextInt(4) == 0 ? drawSize(random, MAX_TEXT_PADDING_LENGTH) : 0, types);
  }

  String formatDdl() {
    String columns = joinTerms(columnTypes.size(), ", ", i -> "c" + i + " " + columnTypes.get(i));
    return "CREATE TABLE t (id VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, "
        + columns
        + ") WITH (version_column = 'version');\n";
  }

  String drawViewDdl(RandomGenerator random, String name) {
    String dimensions =
        IntStream.range(0, drawSize(random, MAX_DIMENSION_COUNT))
            .mapToObj(_ -> random.nextInt(40) == 0 ? "id" : "c" + drawColumnIndex(random))
            .distinct()
            .collect(Collectors.joining(", "));
    String measures =
        joinTerms(
            drawSize(random, MAX_MEASURE_COUNT), ", ", i -> drawMeasure(random) + " AS m" + i);
    String conditions =
        random.nextInt(4) > 0
            ? "TRUE"
            : joinTerms(drawSize(random, MAX_CONDITION_COUNT), " OR ", i -> "version = " + i);
    return "CREATE MATERIALIZED VIEW %s AS SELECT %s, %s FROM t WHERE %s GROUP BY %s;\n"
        .formatted(name, dimensions, measures, conditions, dimensions);
  }

  private String drawMeasure(RandomGenerator random) {
    int index = drawColumnIndex(random);
    return "%s(c%d)"
        .formatted(columnTypes.get(index) == ColumnType.BIGINT ? "SUM" : "COUNT", index);
  }

  /** Favors the first columns, which most requests set. */
  private int drawColumnIndex(RandomGenerator random) {
    return drawSize(random, columnTypes.size()) - 1;
  }

  static String joinTerms(int count, String separator, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(separator));
  }
}
