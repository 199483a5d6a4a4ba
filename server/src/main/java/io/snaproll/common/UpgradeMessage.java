package io.snaproll.common;

/** The refusal of an operation that the lake's feature level does not allow yet. */
public final class UpgradeMessage {
  private UpgradeMessage() {}

  public static String formatRefusal(String operation, int requiredLevel) {
    return "%s needs feature_level=%d; restart every node with this release, and run snaproll upgrade"
        .formatted(operation, requiredLevel);
  }
}
