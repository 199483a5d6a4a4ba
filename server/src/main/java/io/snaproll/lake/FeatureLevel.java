package io.snaproll.lake;

import static io.snaproll.lake.FeatureLevelRange.SUPPORTED;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.common.StoredFormat;
import io.snaproll.common.UpgradeMessage;
import io.snaproll.schema.SchemaDefinition;

/**
 * The version of everything that nodes must agree on: the commands, the rules of {@link LakeState},
 * the meaning of DDL, the messages between nodes, and the formats of the files in the lake and in a
 * data directory. A release that changes one of them increments the maximum of {@link
 * FeatureLevelRange#SUPPORTED}, and makes the change only while {@link LakeState#getFeatureLevel}
 * is at least that. So nodes of two releases work together, and a node can return to the earlier
 * release, until a {@link Command.RaiseFeatureLevel}. A message may gain a field or a type without
 * a new level if its sender does not depend on it, since a receiver ignores what it does not know.
 *
 * <p>The config, entries, manifests and backups have the lake's level as their format version. So a
 * raise is the end of the log for every earlier release, whatever it would make of the content.
 */
public final class FeatureLevel {
  /** The level of release 5, which docs/lake-format.md describes. */
  public static final int RELEASE_5 = 5;

  private FeatureLevel() {}

  /** Returns the {@link SchemaDefinition#ddlVersion} of new DDL at {@code featureLevel}. */
  public static int getDdlVersion(int featureLevel) {
    return featureLevel >= RELEASE_5
        ? SchemaDefinition.RELEASE_5_DDL_VERSION
        : SchemaDefinition.RELEASE_4_DDL_VERSION;
  }

  /** Refuses {@code operation}, which is safe only at {@link #RELEASE_5}, below that level. */
  public static void requireRelease5(int featureLevel, String operation) {
    if (featureLevel < RELEASE_5) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE, UpgradeMessage.formatRefusal(operation, RELEASE_5));
    }
  }

  /** Returns the level at which this release writes a lake that has {@code rules}. */
  static int resolve(LakeConfig config, LogRules rules) {
    return Math.max(resolveInitial(config), rules.featureLevel());
  }

  static int resolveInitial(LakeConfig config) {
    return Math.max(SUPPORTED.min(), config.featureLevel());
  }

  static byte[] encode(String formatName, int featureLevel, Object value) {
    return Json.encode(new StoredFormat(formatName, featureLevel), value);
  }

  /** Decodes what {@link #encode} returned in this or an earlier release. */
  static <T> T decode(String formatName, String key, byte[] object, Class<T> type)
      throws CorruptDataException {
    StoredFormat format = StoredFormat.detect(formatName, key, object);
    requireSupported(format.version());
    return Json.decode(format, key, object, type);
  }

  static void requireSupported(int featureLevel) {
    if (featureLevel > SUPPORTED.max()) {
      throw new UnsupportedFeatureLevelException(featureLevel);
    }
  }
}
