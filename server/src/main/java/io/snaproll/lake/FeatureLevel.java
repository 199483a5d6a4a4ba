package io.snaproll.lake;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;

/**
 * The version of everything that nodes must agree on: the commands, the rules of {@link LakeState},
 * the meaning of DDL, and the formats of the files that the log references. A release that changes
 * one of them increments {@link #CURRENT}.
 *
 * <p>A node writes the config, entries and manifests with its level as their format version, and
 * reads those of every level up to its own. So the first entry of a later release is the end of the
 * log for all earlier ones, whatever they would make of its content.
 */
public final class FeatureLevel {
  public static final int CURRENT = 4;

  private FeatureLevel() {}

  static byte[] encode(String formatName, Object value) {
    return Json.encode(new StoredFormat(formatName, CURRENT), value);
  }

  /** Decodes what {@link #encode} returned in this or an earlier release. */
  static <T> T decode(String formatName, String key, byte[] object, Class<T> type)
      throws CorruptDataException {
    StoredFormat format = StoredFormat.detect(formatName, key, object);
    requireSupported(format.version());
    return Json.decode(format, key, object, type);
  }

  static void requireSupported(int featureLevel) {
    if (featureLevel > CURRENT) {
      throw new UnsupportedFeatureLevelException(featureLevel);
    }
  }
}
