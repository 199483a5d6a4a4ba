package io.snaproll.acceptance.limits;

import java.util.random.RandomGenerator;

/** Draws sizes of every order of magnitude, and often the limit itself. */
final class RandomSizes {
  private RandomSizes() {}

  /** Returns a size from 1 to {@code limit}. */
  static int drawSize(RandomGenerator random, long limit) {
    return Math.toIntExact(
        random.nextInt(5) == 0 ? limit : (long) Math.pow(limit + 1.0, random.nextDouble()));
  }
}
