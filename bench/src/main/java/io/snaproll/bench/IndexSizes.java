package io.snaproll.bench;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bytes of the run files in the nodes' data directories, for one replica of each bucket. */
record IndexSizes(long keyIndexBytes, long operatorBytes) {
  private static final int FIRST_OPERATOR_BUCKET_ID = 256;

  static IndexSizes measureSizes(List<Path> dataDirectories) {
    Map<Integer, Long> bytesByBucketId = new HashMap<>();
    for (Path dataDirectory : dataDirectories) {
      for (File bucket : listFiles(dataDirectory.resolve("index").toFile())) {
        if (bucket.getName().matches("[0-9]+")) {
          bytesByBucketId.merge(Integer.valueOf(bucket.getName()), sumBytes(bucket), Math::max);
        }
      }
    }
    long[] totals = new long[2];
    bytesByBucketId.forEach((id, bytes) -> totals[id < FIRST_OPERATOR_BUCKET_ID ? 0 : 1] += bytes);
    return new IndexSizes(totals[0], totals[1]);
  }

  /** A file that a compaction deletes meanwhile counts as empty. */
  private static long sumBytes(File file) {
    return file.isDirectory()
        ? listFiles(file).stream().mapToLong(IndexSizes::sumBytes).sum()
        : file.length();
  }

  private static List<File> listFiles(File directory) {
    File[] files = directory.listFiles();
    return files == null ? List.of() : List.of(files);
  }
}
