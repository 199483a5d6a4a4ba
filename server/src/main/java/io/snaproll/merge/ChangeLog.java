package io.snaproll.merge;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.ByteStreams;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bucket's durable changes: compressed segments named {@code
 * changelog/<bucket>/<last>.<extra>-<first>.<skipped>}. A segment has the snapshots from {@code
 * first} to {@code last}, without {@code skipped} chunks of the first and with {@code extra} chunks
 * of the next. Each replica writes its own, so segments overlap; they agree, because merging is
 * deterministic but for {@link ErasedViews}. One thread at a time uses an instance; every method
 * blocks.
 */
public final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
  private static final StoredFormat FORMAT = new StoredFormat("change-log", 2);
  private static final Pattern SEGMENT_KEY =
      Pattern.compile(
          "changelog/\\d+/(?<last>\\d{16})(\\.(?<extra>\\d{1,9}))?"
              + "-(?<first>\\d{16})(\\.(?<skipped>\\d{1,9}))?");
  private static final int COMPRESSION_LEVEL = 1;

  /** Row changes have random keys, and level 1 saves only three bytes in ten. */
  private static final int ROW_COMPRESSION_LEVEL = -50;

  /** The key of a legacy segment, of format version 1, has no chunk counts. */
  private record Segment(String key, ChangePosition start, ChangePosition end, boolean isLegacy) {}

  private final Lake lake;
  private final int bucketId;
  private final String prefix;
  private final long targetRangeBytes;
  private List<Segment> listedSegments = List.of();

  /** Kept while it is within a snapshot, which no other source can complete. */
  private @Nullable LegacySegmentReader legacyReader;

  ChangeLog(Lake lake, int bucketId) {
    this(lake, bucketId, Long.MAX_VALUE);
  }

  /**
   * A range that it reads ends once it has {@code targetRangeBytes}, because a node with a larger
   * heap writes larger segments.
   */
  ChangeLog(Lake lake, int bucketId, long targetRangeBytes) {
    this.targetRangeBytes = Math.max(1, targetRangeBytes);
    this.lake = lake;
    this.bucketId = bucketId;
    prefix = "changelog/" + bucketId + "/";
  }

  /** Returns the keys of the segments that end at or before {@code snapshotId}. */
  public static List<String> listExpiredKeys(Lake lake, long snapshotId) throws IOException {
    return listSegments(lake, "changelog/").stream()
        .filter(segment -> !ChangePosition.startOf(snapshotId + 1).isBefore(segment.end()))
        .map(Segment::key)
        .toList();
  }

  public static boolean hasSegmentBefore(Lake lake, long snapshotId) throws IOException {
    return listSegments(lake, "changelog/").stream()
        .anyMatch(segment -> segment.start().snapshotId() < snapshotId);
  }

  /** Returns whether the lake has segments for every chunk of a snapshot. */
  boolean hasSnapshot(long snapshotId) throws IOException {
    ChangePosition position = ChangePosition.startOf(snapshotId);
    List<Segment> segments = new ArrayList<>(listSegments(lake, prefix));
    segments.sort(
        Comparator.comparingLong((Segment segment) -> segment.start().snapshotId())
            .thenComparingInt(segment -> segment.start().chunkIndex()));
    for (Segment segment : segments) {
      if (!position.isBefore(segment.start()) && position.isBefore(segment.end())) {
        position = segment.end();
      }
    }
    return position.snapshotId() > snapshotId;
  }

  void write(ChangeRange range) throws IOException {
    String key =
        prefix
            + formatBound(range.end().snapshotId() - 1, range.end().chunkIndex())
            + "-"
            + formatBound(range.start().snapshotId(), range.start().chunkIndex());
    ByteWriter writer = new ByteWriter(Math.toIntExact(range.estimateSizeBytes()));
    writer.writeBytes(encodeIdentity(key));
    range.writeChunks(writer);
    boolean hasRows = range.hasRowChanges(lake.config().shardCount());
    int level = hasRows ? ROW_COMPRESSION_LEVEL : COMPRESSION_LEVEL;
    lake.store().put(key, FORMAT.wrap(Zstd.compress(writer.toByteArray(), level)));
  }

  /**
   * Reads a range that continues at {@code position}, deleting the damaged segments that it meets.
   * Returns null only if a listing made during this call has no valid one.
   */
  @Nullable ChangeRange read(ChangePosition position) throws IOException {
    LegacySegmentReader unfinished = legacyReader;
    legacyReader = null;
    if (unfinished != null && unfinished.getPosition().equals(position)) {
      return readLegacy(unfinished);
    }
    ChangeRange range = readListed(position);
    if (range == null) {
      listedSegments = listSegments(lake, prefix);
      range = readListed(position);
    }
    return range;
  }

  private @Nullable ChangeRange readListed(ChangePosition position) throws IOException {
    for (Segment segment : listedSegments.reversed()) {
      if (!position.isBefore(segment.start())
          && position.isBefore(segment.end())
          && (position.chunkIndex() == 0
              || segment.isLegacy() == LegacySegmentReader.isLegacyPosition(position))) {
        byte[] object = lake.store().get(segment.key());
        try {
          if (object == null) {
            continue;
          }
          if (segment.isLegacy()) {
            return readLegacy(
                new LegacySegmentReader(
                    segment.key(), object, encodeIdentity(segment.key()), position, segment.end()));
          }
          ChangeRange range = decodeRange(segment, object, position);
          if (range != null && range.continues(position)) {
            return range;
          }
        } catch (CorruptDataException e) {
          LOG.atWarn().addKeyValue("error", e.getMessage()).log("Deleting a change log segment");
          lake.store().delete(segment.key());
        }
      }
    }
    return null;
  }

  private ChangeRange readLegacy(LegacySegmentReader reader) throws IOException {
    ChangeRange range = reader.readRange(bucketId);
    legacyReader = range.end().chunkIndex() == 0 ? null : reader;
    return range;
  }

  /**
   * Returns null if the segment has an obsolete chunk in the snapshot of {@code start} or a later
   * one, because no regeneration could complete that snapshot.
   */
  private @Nullable ChangeRange decodeRange(Segment segment, byte[] object, ChangePosition start)
      throws IOException {
    ErasedViews erasedViews = ErasedViews.fromCatalog(lake.catalog());
    List<ChangeChunk> chunks = new ArrayList<>();
    ChangePosition end = segment.end();
    long sizeBytes = 0;
    try (InputStream input = openPayload(segment, object)) {
      if (!Arrays.equals(input.readNBytes(readUnsignedInt(input)), encodeIdentity(segment.key()))) {
        throw new CorruptDataException(segment.key() + " was written for another key or lake");
      }
      while (hasRemaining(input)) {
        ChangePosition position =
            new ChangePosition(
                segment.start().snapshotId() + readUnsigned(input), readUnsignedInt(input));
        boolean endsSnapshot = input.read() != 0;
        int length = readUnsignedInt(input);
        if (position.snapshotId() >= start.snapshotId() && erasedViews.isObsolete(position)) {
          return null;
        }
        if (sizeBytes >= targetRangeBytes && position.isBefore(end)) {
          end = position;
        }
        if (position.isBefore(start) || sizeBytes >= targetRangeBytes) {
          input.skipNBytes(length);
        } else {
          byte[] changes = new byte[length];
          ByteStreams.readFully(input, changes);
          chunks.add(new ChangeChunk(position, endsSnapshot, changes));
          sizeBytes += chunks.getLast().estimateSizeBytes();
        }
      }
    }
    return erasedViews.isObsolete(segment.end())
        ? null
        : new ChangeRange(bucketId, start, end, chunks);
  }

  private static InputStream openPayload(Segment segment, byte[] object) throws IOException {
    return new BufferedInputStream(
        new ZstdInputStreamNoFinalizer(FORMAT.openPayload(segment.key(), object)));
  }

  private static boolean hasRemaining(InputStream input) throws IOException {
    input.mark(1);
    boolean hasByte = input.read() >= 0;
    input.reset();
    return hasByte;
  }

  private static int readUnsignedInt(InputStream input) throws IOException {
    return Math.toIntExact(readUnsigned(input));
  }

  private static long readUnsigned(InputStream input) throws IOException {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException("a change log segment ends within a number");
      }
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  private byte[] encodeIdentity(String key) {
    return (lake.config().findOriginId() + "/" + key).getBytes(StandardCharsets.UTF_8);
  }

  private static List<Segment> listSegments(Lake lake, String prefix) throws IOException {
    return lake.store().list(prefix).stream()
        .map(SEGMENT_KEY::matcher)
        .filter(Matcher::matches)
        .map(ChangeLog::parseSegment)
        .toList();
  }

  private static Segment parseSegment(Matcher key) {
    int skippedCount = Integer.parseInt(Objects.requireNonNullElse(key.group("skipped"), "0"));
    int extraCount = Integer.parseInt(Objects.requireNonNullElse(key.group("extra"), "0"));
    return new Segment(
        key.group(),
        new ChangePosition(Long.parseLong(key.group("first")), skippedCount),
        new ChangePosition(Long.parseLong(key.group("last")) + 1, extraCount),
        key.group("extra") == null);
  }

  private static String formatBound(long snapshotId, int chunkCount) {
    return SnapshotKeys.format(snapshotId) + "." + chunkCount;
  }
}
