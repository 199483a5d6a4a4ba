package io.snaproll.rollup.replica;

import io.snaproll.change.ChangeReader;
import io.snaproll.change.Changes;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The change records of one shard in one snapshot, in a local file of checksummed frames. The
 * {@link SegmentCache} deletes an abandoned file. One thread at a time uses it.
 */
final class SpilledChanges {
  interface FrameConsumer {
    void accept(byte[] changes) throws IOException;
  }

  private record Frame(int sizeBytes, long checksum) {}

  private final Path path;
  private final int frameBytes;
  private final List<Frame> frames = new ArrayList<>();
  private ByteWriter buffer = new ByteWriter();

  SpilledChanges(Path path, int frameBytes) {
    this.path = path;
    this.frameBytes = frameBytes;
  }

  Path getPath() {
    return path;
  }

  void addRecord(ChangeReader reader) throws IOException {
    reader.copyRecord(buffer);
    if (buffer.size() >= frameBytes) {
      writeFrame();
    }
  }

  boolean hasOversizedFrame() {
    return frames.stream().anyMatch(frame -> Changes.isOversized(frame.sizeBytes()));
  }

  /**
   * Passes on all records, ordered by their view id modulo {@code passCount}, and deletes the file.
   */
  void drainFrames(int passCount, FrameConsumer consumer) throws IOException {
    byte[] buffered = buffer.toByteArray();
    buffer = new ByteWriter();
    try {
      for (int i = 0; i < passCount; i++) {
        int passIndex = i;
        FrameConsumer filter =
            changes ->
                consumer.accept(
                    Changes.retainRecords(
                        changes, reader -> reader.viewId() % passCount == passIndex));
        filter.accept(buffered);
        readFrames(filter);
      }
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private void readFrames(FrameConsumer consumer) throws IOException {
    if (frames.isEmpty()) {
      return;
    }
    try (InputStream input = Files.newInputStream(path)) {
      for (Frame frame : frames) {
        byte[] changes = new byte[frame.sizeBytes()];
        if (!describeFrame(changes, input.readNBytes(changes, 0, changes.length)).equals(frame)) {
          throw new CorruptDataException(path + " is truncated or corrupt");
        }
        consumer.accept(changes);
      }
    }
  }

  private void writeFrame() throws IOException {
    if (frames.isEmpty()) {
      Files.createDirectories(path.getParent());
    }
    try (OutputStream output =
        Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      output.write(buffer.array(), 0, buffer.size());
    }
    frames.add(describeFrame(buffer.array(), buffer.size()));
    buffer = new ByteWriter();
  }

  private static Frame describeFrame(byte[] changes, int sizeBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(changes, 0, sizeBytes);
    return new Frame(sizeBytes, checksum.getValue());
  }
}
