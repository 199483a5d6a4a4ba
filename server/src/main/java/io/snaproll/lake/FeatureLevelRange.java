package io.snaproll.lake;

/**
 * The {@link FeatureLevel}s at which a release can run a lake, both inclusive. It reads the lower
 * ones too, and raises such a lake to {@code min} when it starts.
 */
public record FeatureLevelRange(int min, int max) {
  public static final FeatureLevelRange SUPPORTED = new FeatureLevelRange(4, 5);

  /** Stands for releases 1 to 3, whose members stored no range. */
  static final FeatureLevelRange UNADVERTISED = new FeatureLevelRange(1, 3);

  public boolean overlaps(FeatureLevelRange other) {
    return min <= other.max && other.min <= max;
  }
}
