package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawDistinct;
import static io.snaproll.acceptance.join.Draws.drawItem;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws views that the server must accept. */
final class RandomViews {
  private RandomViews() {}

  static View drawView(Random random, List<Table> tables, String name) {
    RandomFrom from = new RandomFrom(random, tables);
    RandomExpressions expressions = new RandomExpressions(random, from.getInputs());
    List<String> outputs = new ArrayList<>();
    List<String> dimensionNames =
        addOutputs(outputs, "d", drawDistinct(random.nextInt(1, 4), expressions::drawDimension));
    List<String> measureNames =
        addOutputs(outputs, "m", drawDistinct(random.nextInt(1, 5), expressions::drawMeasure));
    String select =
        "SELECT %s %s GROUP BY %s"
            .formatted(
                String.join(", ", outputs),
                from.formatClauses(drawDistinct(random.nextInt(5) / 2, expressions::drawFilter)),
                IntStream.rangeClosed(1, dimensionNames.size())
                    .mapToObj(Integer::toString)
                    .collect(joining(", ")));
    String options = "WITH (shard_column = '%s')".formatted(drawItem(random, dimensionNames));
    return new View(name, options, select, dimensionNames, measureNames);
  }

  /** Returns the names of the added outputs. */
  private static List<String> addOutputs(
      List<String> outputs, String prefix, List<String> expressions) {
    List<String> names = new ArrayList<>();
    for (String expression : expressions) {
      names.add(prefix + names.size());
      outputs.add(expression + " AS " + names.getLast());
    }
    return names;
  }
}
