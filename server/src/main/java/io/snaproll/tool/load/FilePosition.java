package io.snaproll.tool.load;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * The first rows of one unchanged file that a command has committed. Its text is the position of
 * the file's cursor, so it is a stored format.
 *
 * @param runId as in the {@link LoadPosition} of that command
 * @param complete whether the file is known to have no further rows
 */
record FilePosition(long rowCount, long rowsHash, String commandId, long runId, boolean complete) {
  static FilePosition parsePosition(String text) {
    List<String> parts = Splitter.on('-').splitToList(text);
    return new FilePosition(
        LoadPosition.parseNumber(parts.get(0)),
        LoadPosition.parseNumber(parts.get(1)),
        LoadRequest.COMMAND_ID_PREFIX + parts.get(2),
        LoadPosition.parseNumber(parts.get(3)),
        parts.size() > 4);
  }

  String formatPosition() {
    return String.join(
            "-",
            LoadPosition.formatNumber(rowCount),
            LoadPosition.formatNumber(rowsHash),
            commandId.substring(LoadRequest.COMMAND_ID_PREFIX.length()),
            LoadPosition.formatNumber(runId))
        + (complete ? "-" : "");
  }
}
