package io.snaproll.acceptance.join;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Lists the lake's objects of the operator buckets, whose ids start at 256. */
final class OperatorFiles {
  private static final int FIRST_BUCKET_ID = 256;
  private static final int SNAPSHOT_ID_LENGTH = 16;

  private OperatorFiles() {}

  /** {@code pattern} is a directory of the lake, with {@code %d} for the bucket's id. */
  static List<Path> listFiles(Cluster cluster, String pattern, int bucketCount) {
    return IntStream.range(FIRST_BUCKET_ID, FIRST_BUCKET_ID + bucketCount)
        .mapToObj(id -> cluster.getLakeDirectory().resolve(pattern.formatted(id)))
        .flatMap(directory -> Directories.listFiles(directory).stream())
        .toList();
  }

  /** Returns the snapshot of the oldest checkpoint, or 0 if there is none. */
  static long findFirstSnapshotId(Cluster cluster, int bucketCount) {
    return listFiles(cluster, "index/%d/manifests", bucketCount).stream()
        .mapToLong(OperatorFiles::parseSnapshotId)
        .min()
        .orElse(0);
  }

  static long parseSnapshotId(Path file) {
    return Long.parseLong(file.getFileName().toString().substring(0, SNAPSHOT_ID_LENGTH));
  }
}
