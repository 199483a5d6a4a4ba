package io.snaproll.ingest.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of records of any length: the last ones in memory, and the others in an unlinked file
 * of checksummed blocks. One thread at a time uses it, and adds nothing once it has read. A failure
 * of the disk is an {@link UncheckedIOException}.
 */
final class RecordBuffer implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final KeyedRecord.Kind[] KINDS = KeyedRecord.Kind.values();

  private final Path directory;
  private final long maxMemoryBytes;
  private final List<KeyedRecord> records = new ArrayList<>();
  private @Nullable FileChannel file;
  private long blockCount;
  private int maxBlockBytes;
  private long memoryBytes;
  private long sizeBytes;
  private long recordCount;

  RecordBuffer(Path directory, long maxMemoryBytes) {
    this.directory = directory;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the heap that all records would take. */
  long getSizeBytes() {
    return sizeBytes;
  }

  void addRecord(KeyedRecord record) {
    records.add(record);
    recordCount++;
    sizeBytes += record.estimateSizeBytes();
    memoryBytes += record.estimateSizeBytes();
    if (memoryBytes > maxMemoryBytes) {
      try {
        spillRecords();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write a temporary file in " + directory, e);
      }
    }
  }

  void readRecords(Consumer<KeyedRecord> consumer) {
    if (file != null) {
      try {
        readBlocks(new DataInputStream(Channels.newInputStream(file.position(0))), consumer);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read a temporary file in " + directory, e);
      }
    }
    records.forEach(consumer);
  }

  @Override
  public void close() {
    records.clear();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // The content is being discarded.
    }
  }

  private void spillRecords() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(directory, "source-", ".tmp");
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    DataOutputStream output = new DataOutputStream(Channels.newOutputStream(file));
    ByteWriter block = new ByteWriter();
    for (int i = 0; i < records.size(); i++) {
      KeyedRecord record = records.get(i);
      block.writeByte(record.kind().getCode());
      block.writeBytes(record.key());
      block.writeBytes(record.values());
      block.writeSigned(record.version());
      if (block.size() >= BLOCK_BYTES || i == records.size() - 1) {
        output.writeLong(computeHeader(block.array(), block.size()));
        output.write(block.array(), 0, block.size());
        blockCount++;
        maxBlockBytes = Math.max(maxBlockBytes, block.size());
        block.clear();
      }
    }
    records.clear();
    memoryBytes = 0;
  }

  private void readBlocks(DataInputStream input, Consumer<KeyedRecord> consumer)
      throws IOException {
    for (long i = 0; i < blockCount; i++) {
      long header = input.readLong();
      byte[] bytes = new byte[Math.clamp(header & 0xFFFF_FFFFL, 0, maxBlockBytes)];
      input.readFully(bytes);
      if (header != computeHeader(bytes, bytes.length)) {
        throw new IOException("block " + i + " failed its checksum");
      }
      for (ByteReader block = new ByteReader(bytes); block.hasRemaining(); ) {
        consumer.accept(
            new KeyedRecord(
                KINDS[block.readByte()], block.readBytes(), block.readBytes(), block.readSigned()));
      }
    }
  }

  /** Returns the checksum in the high half, and the length in the low one. */
  private static long computeHeader(byte[] block, int length) {
    return (long) Hashing.crc32c().hashBytes(block, 0, length).asInt() << Integer.SIZE | length;
  }
}
