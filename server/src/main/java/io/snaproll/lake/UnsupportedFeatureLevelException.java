package io.snaproll.lake;

/** A later release has written to the lake. Unchecked, so that no retry keeps the node running. */
public final class UnsupportedFeatureLevelException extends RuntimeException {
  UnsupportedFeatureLevelException(int featureLevel) {
    super(
        "the lake has feature_level=%d, and this release supports up to %d; run a later release"
            .formatted(featureLevel, FeatureLevelRange.SUPPORTED.max()));
  }
}
