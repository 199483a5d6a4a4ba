package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.snaproll.schema.ValueText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;

/** Finds the content of a zip file that a lookup of each entry by its name would not reach. */
final class ZipArchives {
  private static final String END_RECORD_SIGNATURE = "PK\5\6";
  private static final String ZIP64_RECORD_SIGNATURE = "PK\6\6";
  private static final String ZIP64_LOCATOR_SIGNATURE = "PK\6\7";
  private static final int ZIP64_RECORD_BYTES = 56;
  private static final int ZIP64_LOCATOR_BYTES = 20;
  private static final int ZIP64_OFFSET_FIELD_INDEX = 8;
  private static final int END_RECORD_BYTES = 22;
  private static final int MAX_COMMENT_BYTES = 0xFFFF;

  private ZipArchives() {}

  static void checkComplete(Path path) throws IOException {
    try (ZipFile archive = ZipFile.builder().setPath(path).get()) {
      if (archive.getFirstLocalFileHeaderOffset() != 0 || hasTrailingData(path)) {
        throw new ZipException("it has data outside its entries, such as a second archive");
      }
      Set<String> names = new HashSet<>();
      for (ZipArchiveEntry entry : Collections.list(archive.getEntries())) {
        if (!entry.isDirectory() && !names.add(entry.getName())) {
          throw new ZipException(
              "it has several entries named %s, which may add to or replace each other; extract those that count"
                  .formatted(ValueText.quote(entry.getName())));
        }
      }
    }
  }

  /** An archiver that writes to a pipe may fill its last block with zeros. */
  private static boolean hasTrailingData(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      long tailOffset =
          Math.max(
              0,
              Files.size(path)
                  - ZIP64_RECORD_BYTES
                  - ZIP64_LOCATOR_BYTES
                  - END_RECORD_BYTES
                  - MAX_COMMENT_BYTES);
      input.skipNBytes(tailOffset);
      byte[] bytes = input.readAllBytes();
      String tail = new String(bytes, ISO_8859_1);
      int recordIndex = tail.lastIndexOf(END_RECORD_SIGNATURE, tail.length() - END_RECORD_BYTES);
      int locatorIndex = recordIndex - ZIP64_LOCATOR_BYTES;
      // The locator of an appended zip64 archive points into the archive before it.
      if (tail.startsWith(ZIP64_LOCATOR_SIGNATURE, locatorIndex)
          && ByteBuffer.wrap(bytes)
                  .order(ByteOrder.LITTLE_ENDIAN)
                  .getLong(locatorIndex + ZIP64_OFFSET_FIELD_INDEX)
              != tailOffset
                  + tail.lastIndexOf(ZIP64_RECORD_SIGNATURE, locatorIndex - ZIP64_RECORD_BYTES)) {
        return true;
      }
      int commentIndex = recordIndex + END_RECORD_BYTES;
      int commentBytes = tail.charAt(commentIndex - 2) | tail.charAt(commentIndex - 1) << 8;
      return tail.chars().skip(commentIndex + commentBytes).anyMatch(value -> value != 0);
    }
  }
}
