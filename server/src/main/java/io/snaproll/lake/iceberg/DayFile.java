package io.snaproll.lake.iceberg;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file with some of the current rows of one day. Its key has all that Iceberg's metadata
 * needs, so a listing of the store is the only record of the files. The files of one {@code
 * writeId} are complete if they have the day's row count together.
 */
public record DayFile(Day day, long writeId, int partIndex, long rowCount, long sizeBytes) {
  private static final Pattern NAME =
      Pattern.compile(
          ".*/data/(\\d{1,9})_(null|-?\\d{1,9})_(\\d{1,18})_(\\p{XDigit}{16})_(\\p{XDigit}{16})"
              + "_(\\d{1,9})_(\\d{1,18})_(\\d{1,18})\\.parquet");

  /**
   * The rows of a view whose time is in one day in UTC. Equal instances stand for equal rows.
   *
   * @param epochDay null for the rows without a time
   */
  public record Day(int viewId, @Nullable Integer epochDay, long rowCount, long digest) {}

  static @Nullable DayFile tryParse(String key) {
    Matcher name = NAME.matcher(key);
    if (!name.matches()) {
      return null;
    }
    Day day =
        new Day(
            Integer.parseInt(name.group(1)),
            name.group(2).equals("null") ? null : Integer.valueOf(name.group(2)),
            Long.parseLong(name.group(3)),
            Long.parseUnsignedLong(name.group(4), 16));
    return new DayFile(
        day,
        Long.parseUnsignedLong(name.group(5), 16),
        Integer.parseInt(name.group(6)),
        Long.parseLong(name.group(7)),
        Long.parseLong(name.group(8)));
  }

  String formatKey(String tableKey) {
    return "%s/data/%d_%s_%d_%016x_%016x_%d_%d_%d.parquet"
        .formatted(
            tableKey,
            day.viewId,
            day.epochDay,
            day.rowCount,
            day.digest,
            writeId,
            partIndex,
            rowCount,
            sizeBytes);
  }
}
