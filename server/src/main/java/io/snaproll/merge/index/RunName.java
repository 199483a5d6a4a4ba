package io.snaproll.merge.index;

import io.snaproll.merge.index.RunLayout.Range;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a local run: {@code <base>-<last>.run} if it is complete, and otherwise {@code
 * <objectKey>.<localBlockCount>.partial}.
 *
 * @param objectKey the key of a partial run in the lake; the name has underscores for its slashes
 */
record RunName(Range range, @Nullable String objectKey, int localBlockCount) {
  private static final Pattern PARTIAL_NAME =
      Pattern.compile(
          "(index_(?:generation-\\d{16}_)?\\d+_files_\\d{16}-\\p{XDigit}{8}-(.+))\\.(1?\\d{1,9})\\.partial");

  static RunName ofCompleteRun(Range range) {
    return new RunName(range, null, Integer.MAX_VALUE);
  }

  static @Nullable RunName parse(String fileName) {
    Matcher matcher = PARTIAL_NAME.matcher(fileName);
    boolean isPartial = matcher.matches();
    Range range = Range.parseFileName(isPartial ? matcher.group(2) : fileName);
    if (range == null) {
      return null;
    }
    return isPartial
        ? new RunName(range, matcher.group(1).replace('_', '/'), Integer.parseInt(matcher.group(3)))
        : ofCompleteRun(range);
  }

  /** Returns whether {@code fileName} is that of a run, or of one that is being written. */
  static boolean isOwned(String fileName) {
    return parse(fileName.replaceFirst("\\.tmp$", "")) != null;
  }

  String format() {
    return objectKey == null
        ? range.formatFileName()
        : objectKey.replace('/', '_') + "." + localBlockCount + ".partial";
  }
}
