package io.snaproll.tool.load;

import com.google.common.base.Splitter;
import java.math.BigInteger;
import java.util.List;

/**
 * The first rows of one unchanged file that a command has committed. Its text is the position of
 * the file's cursor, so it is a stored format.
 *
 * @param runId as in the {@link LoadPosition} of that command
 * @param runRowCount the rows of that run up to the last of these
 * @param complete whether the file is known to have no further rows
 */
record FilePosition(
    long rowCount,
    long rowsHash,
    String commandId,
    long runId,
    long runRowCount,
    boolean complete) {
  static FilePosition parsePosition(String text) {
    List<String> parts = Splitter.on('-').splitToList(text);
    long countAndFlag = LoadPosition.parseNumber(parts.get(4));
    return new FilePosition(
        LoadPosition.parseNumber(parts.get(0)),
        LoadPosition.parseNumber(parts.get(1)),
        LoadRequest.COMMAND_ID_PREFIX
            + "%032x".formatted(new BigInteger(parts.get(2), Character.MAX_RADIX)),
        LoadPosition.parseNumber(parts.get(3)),
        countAndFlag / 2,
        countAndFlag % 2 == 1);
  }

  /** The result's {@code rowsHash} matches no rows. */
  FilePosition withoutLastRow() {
    return new FilePosition(rowCount - 1, 0, commandId, runId, runRowCount, false);
  }

  boolean hasSameRows(LoadPosition other) {
    return rowCount == other.rowCount() && rowsHash == other.rowsHash();
  }

  /** The text fits a position's 64 characters up to 39 billion rows. */
  String formatPosition() {
    String commandHash = commandId.substring(LoadRequest.COMMAND_ID_PREFIX.length());
    return String.join(
        "-",
        LoadPosition.formatNumber(rowCount),
        LoadPosition.formatNumber(rowsHash),
        new BigInteger(commandHash, 16).toString(Character.MAX_RADIX),
        LoadPosition.formatNumber(runId),
        LoadPosition.formatNumber(2 * runRowCount + (complete ? 1 : 0)));
  }
}
