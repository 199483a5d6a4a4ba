package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import io.snaproll.lake.LoadHistory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a load has committed. Its text is the position of the load's cursor, so it is a stored
 * format. The text of a position without rows starts with {@link LoadHistory#START_PREFIX}.
 *
 * @param filesHash of the path, size and modification time of each file that had those rows
 * @param modifiedMillis the latest of those modification times
 * @param runId random, so that a request of an earlier start cannot commit in this one. Its upper
 *     bits identify a series: runs of one command with no start position between them, so that the
 *     lake's record of the only writer covers all of them
 * @param resendDigest of the run's {@link PendingResends}
 */
record LoadPosition(
    long rowCount,
    long rowsHash,
    long filesHash,
    long modifiedMillis,
    long runId,
    long resendDigest) {
  private static final int RADIX = Character.MAX_RADIX;
  private static final long RUN_ID_LIMIT = 1L << 40;
  private static final long SERIES_MASK = -1L << 20;

  static LoadPosition createStart() {
    return new LoadPosition(
        0,
        0,
        0,
        0,
        ThreadLocalRandom.current().nextLong(RUN_ID_LIMIT),
        PendingResends.EMPTY_DIGEST);
  }

  static LoadPosition parsePosition(String text) {
    List<String> parts = Splitter.on('-').splitToList(text);
    long[] fields = parts.stream().mapToLong(LoadPosition::parseNumber).toArray();
    return new LoadPosition(
        fields[0],
        fields[1],
        fields[2],
        fields[3],
        fields[4],
        fields.length > 5 ? fields[5] : PendingResends.EMPTY_DIGEST);
  }

  static long parseNumber(String text) {
    return Long.parseUnsignedLong(text, RADIX);
  }

  static String formatNumber(long value) {
    return Long.toUnsignedString(value, RADIX);
  }

  String formatPosition() {
    return String.join(
            "-",
            formatNumber(rowCount),
            formatNumber(rowsHash),
            formatNumber(filesHash),
            formatNumber(modifiedMillis),
            formatNumber(runId))
        + (hasPendingResends() ? "-" + formatNumber(resendDigest) : "");
  }

  LoadPosition withRunId(long newRunId) {
    return new LoadPosition(rowCount, rowsHash, filesHash, modifiedMillis, newRunId, resendDigest);
  }

  /** Returns {@code randomRunId} with the series of this run. */
  long deriveRunId(long randomRunId) {
    return (runId & SERIES_MASK) | (randomRunId & ~SERIES_MASK);
  }

  boolean hasSameSeries(long otherRunId) {
    return (runId & SERIES_MASK) == (otherRunId & SERIES_MASK);
  }

  LoadPosition withResendDigest(long digest) {
    return new LoadPosition(rowCount, rowsHash, filesHash, modifiedMillis, runId, digest);
  }

  boolean hasPendingResends() {
    return resendDigest != PendingResends.EMPTY_DIGEST;
  }

  /** Returns whether skipping the pending files could lose rows or ignore {@code --reload}. */
  boolean requiresResends() {
    return hasPendingResends() && (rowCount > 0 || PendingResends.isReload(resendDigest));
  }

  boolean hasSameRows(LoadPosition other) {
    return rowCount == other.rowCount && rowsHash == other.rowsHash;
  }

  /** Precedes the first row of {@code file}. */
  LoadPosition addFile(SourceFile file) {
    long hash =
        Hashing.xxh3_64()
            .hashStream()
            .putLong(filesHash)
            .putString(file.formatAbsoluteName())
            .putLong(file.sizeBytes())
            .putLong(file.modifiedMillis())
            .getAsLong();
    return new LoadPosition(
        rowCount,
        rowsHash,
        hash,
        Math.max(modifiedMillis, file.modifiedMillis()),
        runId,
        resendDigest);
  }

  /** The result does not depend on how the rows are divided into chunks. */
  LoadPosition addRows(Chunk chunk) {
    long hash = rowsHash;
    for (int i = 0; i < chunk.countRows(); i++) {
      hash = Hashing.xxh3_64().hashLongLongToLong(hash, chunk.rowHashes().getLong(i));
    }
    return new LoadPosition(
        rowCount + chunk.countRows(), hash, filesHash, modifiedMillis, runId, resendDigest);
  }
}
