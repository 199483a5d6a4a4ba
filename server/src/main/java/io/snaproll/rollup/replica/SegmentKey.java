package io.snaproll.rollup.replica;

import io.snaproll.lake.SnapshotKeys;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a segment's key in the lake.
 *
 * @param createSnapshotId the newest snapshot when the segment was written
 * @param checkpointId the snapshot of the checkpoint for which it was written
 */
record SegmentKey(int shardId, long createSnapshotId, long checkpointId, long nonce) {
  static final String PREFIX = "rollups/";

  private static final Pattern PATTERN =
      Pattern.compile(PREFIX + "(0|[1-9]\\d{0,8})/(\\d{16})-(\\d{16})-([0-9a-f]{16})");

  /** Returns null for a stray file. */
  static @Nullable SegmentKey tryParse(String key) {
    Matcher matcher = PATTERN.matcher(key);
    return matcher.matches()
        ? new SegmentKey(
            Integer.parseInt(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            Long.parseLong(matcher.group(3)),
            HexFormat.fromHexDigitsToLong(matcher.group(4)))
        : null;
  }

  String format() {
    return PREFIX
        + shardId
        + "/"
        + String.join(
            "-",
            SnapshotKeys.format(createSnapshotId),
            SnapshotKeys.format(checkpointId),
            HexFormat.of().toHexDigits(nonce));
  }
}
