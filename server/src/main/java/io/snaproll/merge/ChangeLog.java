package io.snaproll.merge;

import com.github.luben.zstd.Zstd;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  /** The key of a legacy segment, of format version 1, has no chunk counts. */
  private record Segment(String key, ChangePosition start, ChangePosition end, boolean isLegacy) {}

  private final Lake lake;
  private final int bucketId;
  private final String prefix;
  private List<Segment> listedSegments = List.of();

  /** Kept while it is within a snapshot, which no other source can complete. */
  private @Nullable LegacySegmentReader legacyReader;

  ChangeLog(Lake lake, int bucketId) {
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

  void write(ChangeRange range) throws IOException {
    String key =
        prefix
            + formatBound(range.end().snapshotId() - 1, range.end().chunkIndex())
            + "-"
            + formatBound(range.start().snapshotId(), range.start().chunkIndex());
    ByteWriter writer = new ByteWriter(Math.toIntExact(range.estimateSizeBytes()));
    writer.writeBytes(encodeIdentity(key));
    range.writeChunks(writer);
    lake.store().put(key, FORMAT.wrap(Zstd.compress(writer.toByteArray(), COMPRESSION_LEVEL)));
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
          ChangeRange range = decode(segment, object);
          if (range.continues(position) && !hasObsoleteChunk(range, position)) {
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

  /** No regeneration could complete the snapshot of such a chunk after {@code position}. */
  private boolean hasObsoleteChunk(ChangeRange range, ChangePosition position) {
    return Stream.concat(range.chunks().stream().map(ChangeChunk::position), Stream.of(range.end()))
        .filter(other -> other.snapshotId() >= position.snapshotId())
        .anyMatch(ErasedViews.fromCatalog(lake.catalog())::isObsolete);
  }

  private ChangeRange readLegacy(LegacySegmentReader reader) throws IOException {
    ChangeRange range = reader.readRange(bucketId);
    legacyReader = range.end().chunkIndex() == 0 ? null : reader;
    return range;
  }

  private ChangeRange decode(Segment segment, byte[] object) throws CorruptDataException {
    ByteReader reader = new ByteReader(Zstd.decompress(FORMAT.unwrap(segment.key(), object)));
    if (!Arrays.equals(reader.readBytes(), encodeIdentity(segment.key()))) {
      throw new CorruptDataException(segment.key() + " was written for another key or lake");
    }
    return ChangeRange.readChunks(bucketId, segment.start(), segment.end(), reader);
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
