package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import io.snaproll.lake.CursorUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that was last loaded with certain bytes or values. Its text is the position of the
 * cursor that those name, so it is a stored format.
 */
record FileLink(String fileId, long pathHash, long modifiedMillis) {
  static FileLink createLink(LoadRequest request, SourceFile file) {
    return new FileLink(request.computeFileId(file), hashPath(file), file.modifiedMillis());
  }

  static FileLink parsePosition(String text) {
    List<String> parts = Splitter.on('-').splitToList(text);
    return new FileLink(
        CursorUpdate.FILE_ID_PREFIX + parts.get(0),
        LoadPosition.parseNumber(parts.get(1)),
        LoadPosition.parseNumber(parts.get(2)));
  }

  String formatPosition() {
    return String.join(
        "-",
        fileId.substring(CursorUpdate.FILE_ID_PREFIX.length()),
        LoadPosition.formatNumber(pathHash),
        LoadPosition.formatNumber(modifiedMillis));
  }

  boolean hasSamePath(SourceFile file) {
    return pathHash == hashPath(file);
  }

  /** Returns whether the linked file is in the directory of {@code file}, with its loaded time. */
  boolean isUnchangedSibling(SourceFile file) throws IOException {
    Path path = findSiblingPath(file);
    return path != null && Files.getLastModifiedTime(path).toMillis() == modifiedMillis;
  }

  /** Returns the linked path if it is a regular file in the directory of {@code file}. */
  @Nullable Path findSiblingPath(SourceFile file) throws IOException {
    for (Path path : MoreFiles.listFiles(file.path().toAbsolutePath().resolveSibling(""))) {
      if (pathHash == hashName(path.normalize().toString()) && Files.isRegularFile(path)) {
        return path;
      }
    }
    return null;
  }

  private static long hashPath(SourceFile file) {
    return hashName(file.formatAbsoluteName());
  }

  private static long hashName(String absoluteName) {
    return Hashing.xxh3_64().hashCharsToLong(absoluteName);
  }
}
