package io.snaproll.tool.load;

/**
 * The file that was last loaded from a path. Its text is the position of the cursor that the path
 * names, so it is a stored format.
 *
 * @param sizeBytes after decompression
 */
record PathLink(String fileId, long sizeBytes) {
  static PathLink parsePosition(String text) {
    int separatorIndex = text.indexOf('-');
    return new PathLink(
        text.substring(0, separatorIndex),
        LoadPosition.parseNumber(text.substring(separatorIndex + 1)));
  }

  String formatPosition() {
    return fileId + "-" + LoadPosition.formatNumber(sizeBytes);
  }
}
