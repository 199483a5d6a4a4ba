package io.snaproll.merge;

import com.github.luben.zstd.Zstd;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.merge.ChangeRange.Frame;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bucket's durable changes: compressed segments named {@code
 * changelog/<bucket>/<last>-<first>}. Each replica writes its own, so segments overlap; they agree,
 * because merging is deterministic. One thread at a time uses an instance; every method blocks.
 */
public final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
  private static final StoredFormat FORMAT = new StoredFormat("change-log", 1);
  private static final Pattern SEGMENT_KEY = Pattern.compile("changelog/\\d+/\\d{16}-\\d{16}");
  private static final int COMPRESSION_LEVEL = 1;

  private record Segment(String key, long firstSnapshotId, long lastSnapshotId) {}

  private final Lake lake;
  private final int bucketId;
  private final String prefix;
  private List<Segment> listedSegments = List.of();

  ChangeLog(Lake lake, int bucketId) {
    this.lake = lake;
    this.bucketId = bucketId;
    prefix = "changelog/" + bucketId + "/";
  }

  /** Returns the keys of the segments that end at or before {@code snapshotId}. */
  public static List<String> listExpiredKeys(Lake lake, long snapshotId) throws IOException {
    return listSegments(lake, "changelog/").stream()
        .filter(segment -> segment.lastSnapshotId() <= snapshotId)
        .map(Segment::key)
        .toList();
  }

  void write(ChangeRange range) throws IOException {
    String key =
        prefix
            + SnapshotKeys.format(range.lastSnapshotId())
            + "-"
            + SnapshotKeys.format(range.firstSnapshotId());
    ByteWriter writer = new ByteWriter(Math.toIntExact(range.estimateSizeBytes()));
    writer.writeBytes(encodeIdentity(key));
    for (Frame frame : range.frames()) {
      writer.writeUnsigned(frame.snapshotId() - range.firstSnapshotId());
      writer.writeBytes(frame.changes());
    }
    lake.store().put(key, FORMAT.wrap(Zstd.compress(writer.toByteArray(), COMPRESSION_LEVEL)));
  }

  /**
   * Reads a segment that includes {@code snapshotId}, deleting the damaged ones that it meets.
   * Returns null only if a listing made during this call has no valid one.
   */
  @Nullable ChangeRange read(long snapshotId) throws IOException {
    ChangeRange range = readListed(snapshotId);
    if (range == null) {
      listedSegments = listSegments(lake, prefix);
      range = readListed(snapshotId);
    }
    return range;
  }

  private @Nullable ChangeRange readListed(long snapshotId) throws IOException {
    for (Segment segment : listedSegments.reversed()) {
      if (segment.firstSnapshotId() <= snapshotId && snapshotId <= segment.lastSnapshotId()) {
        byte[] object = lake.store().get(segment.key());
        try {
          if (object != null) {
            return decode(segment, object);
          }
        } catch (CorruptDataException e) {
          LOG.atWarn().addKeyValue("error", e.getMessage()).log("Deleting a change log segment");
          lake.store().delete(segment.key());
        }
      }
    }
    return null;
  }

  private ChangeRange decode(Segment segment, byte[] object) throws CorruptDataException {
    ByteReader reader = new ByteReader(Zstd.decompress(FORMAT.unwrap(segment.key(), object)));
    if (!Arrays.equals(reader.readBytes(), encodeIdentity(segment.key()))) {
      throw new CorruptDataException(segment.key() + " was written for another key or lake");
    }
    List<Frame> frames = new ArrayList<>();
    while (reader.hasRemaining()) {
      frames.add(new Frame(segment.firstSnapshotId() + reader.readUnsigned(), reader.readBytes()));
    }
    return new ChangeRange(bucketId, segment.firstSnapshotId(), segment.lastSnapshotId(), frames);
  }

  private byte[] encodeIdentity(String key) {
    return (lake.config().lakeId() + "/" + key).getBytes(StandardCharsets.UTF_8);
  }

  private static List<Segment> listSegments(Lake lake, String prefix) throws IOException {
    return lake.store().list(prefix).stream()
        .filter(SEGMENT_KEY.asMatchPredicate())
        .map(
            key ->
                new Segment(
                    key,
                    Long.parseLong(key.substring(key.lastIndexOf('-') + 1)),
                    SnapshotKeys.parse(key)))
        .toList();
  }
}
