package io.snaproll.acceptance.join;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Random choices from lists. */
final class Draws {
  private Draws() {}

  static <T> T drawItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Returns the distinct results of {@code drawCount} calls. */
  static <T> List<T> drawDistinct(int drawCount, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(drawCount).distinct().toList();
  }
}
