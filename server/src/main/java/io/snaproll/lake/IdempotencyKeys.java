package io.snaproll.lake;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Command.KeyedRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recently committed idempotency keys of a {@link LakeState}, whose lock guards them. They
 * exist only in the encoded chunks that a manifest shares, behind hash tables of their addresses. A
 * key takes about 37 bytes of native memory and 8 of heap.
 */
final class IdempotencyKeys {
  /** An address is the number of a chunk, modulo {@link #MAX_CHUNK_COUNT}, above an offset. */
  private static final int OFFSET_BITS = 16;

  /** About 58,000,000 keys. */
  private static final int MAX_CHUNK_COUNT = 1 << 15;

  /** The tables grow one at a time, so that no entry waits for a rehash of all keys. */
  private static final int TABLE_COUNT = 256;

  private static final int MIN_SLOT_COUNT = 4;
  private static final int FREE_SLOT = -1;
  private static final int MAX_COMMIT_BYTES = 50;

  private record Commit(
      long keyHigh, long keyLow, long bodyDigest, long snapshotId, long logTimeMillis, int length) {
    static Commit read(ByteReader reader) {
      int start = reader.position();
      return new Commit(
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.readUnsigned(),
          reader.position() - start);
    }
  }

  /** The addresses of some keys, with linear probing. */
  private final class AddressTable {
    private int[] slots = createSlots(MIN_SLOT_COUNT);
    private int size;

    /** Returns the key's slot, or the free one that it would take. */
    int findSlotIndex(long keyHigh, long keyLow) {
      for (int index = computeStartIndex(keyLow); ; index = getNextIndex(index)) {
        if (slots[index] == FREE_SLOT) {
          return index;
        }
        Commit commit = readCommit(slots[index]);
        if (commit.keyHigh() == keyHigh && commit.keyLow() == keyLow) {
          return index;
        }
      }
    }

    void put(long keyHigh, long keyLow, int address) {
      int index = findSlotIndex(keyHigh, keyLow);
      if (slots[index] == FREE_SLOT) {
        size++;
        keyCount++;
      }
      slots[index] = address;
      if (size > slots.length / 2) {
        int[] oldSlots = slots;
        slots = createSlots(2 * oldSlots.length);
        Arrays.stream(oldSlots).filter(slot -> slot != FREE_SLOT).forEach(this::reinsert);
      }
    }

    /** Keeps a later commit of the same key. */
    void remove(Commit commit, int address) {
      int index = findSlotIndex(commit.keyHigh(), commit.keyLow());
      if (slots[index] != address) {
        return;
      }
      slots[index] = FREE_SLOT;
      size--;
      keyCount--;
      for (index = getNextIndex(index); slots[index] != FREE_SLOT; index = getNextIndex(index)) {
        int displacedAddress = slots[index];
        slots[index] = FREE_SLOT;
        reinsert(displacedAddress);
      }
    }

    private void reinsert(int address) {
      int index = computeStartIndex(readCommit(address).keyLow());
      while (slots[index] != FREE_SLOT) {
        index = getNextIndex(index);
      }
      slots[index] = address;
    }

    private int computeStartIndex(long keyLow) {
      return (int) HashCommon.mix(keyLow) & (slots.length - 1);
    }

    private int getNextIndex(int index) {
      return (index + 1) & (slots.length - 1);
    }
  }

  private final List<AddressTable> tables =
      Stream.generate(AddressTable::new).limit(TABLE_COUNT).toList();

  /**
   * The first may begin with expired keys, which the next entry of a loaded state expires again.
   */
  private final List<KeyChunk> fullChunks = new ArrayList<>();

  private final ByteWriter openChunk = new ByteWriter();
  private int firstChunkNumber;

  /** The offset in the first chunk of the oldest key that has not expired. */
  private int oldestOffset;

  private int keyCount;

  IdempotencyKeys(List<KeyChunk> chunks) {
    for (KeyChunk chunk : chunks) {
      ByteReader reader = new ByteReader(chunk.toByteArray());
      // Sharing a chunk keeps the peak of native memory at one copy.
      boolean isShared = openChunk.size() == 0 && chunk.size() >= KeyChunk.FULL_BYTES;
      int chunkIndex = fullChunks.size();
      if (isShared) {
        fullChunks.add(chunk);
      }
      while (reader.hasRemaining()) {
        int offset = reader.position();
        Commit commit = Commit.read(reader);
        if (isShared) {
          getTable(commit.keyHigh())
              .put(commit.keyHigh(), commit.keyLow(), toAddress(chunkIndex, offset));
        } else {
          append(commit);
        }
      }
    }
  }

  /** Returns whether the new keys among {@code requests} stay within the limit. */
  boolean hasCapacityFor(List<KeyedRequest> requests, int maxCount) {
    return keyCount + requests.size() <= maxCount
        || keyCount + requests.stream().filter(request -> findAddress(request) == FREE_SLOT).count()
            <= maxCount;
  }

  /** Returns the snapshot that committed the key of {@code request}, with any body, or null. */
  @Nullable Long findKeySnapshotId(KeyedRequest request) {
    int address = findAddress(request);
    return address == FREE_SLOT ? null : readCommit(address).snapshotId();
  }

  /** Records {@code request} as part of {@code entry}; returns false if its key is known. */
  boolean add(KeyedRequest request, LogEntry entry) {
    if (findAddress(request) != FREE_SLOT) {
      return false;
    }
    append(
        new Commit(
            request.keyDigestHigh(),
            request.keyDigestLow(),
            request.bodyDigest(),
            entry.snapshotId(),
            entry.logTimeMillis(),
            0));
    return true;
  }

  /** Returns the snapshot of the commit with the same key and content, or a conflict. */
  long getSnapshotId(KeyedRequest request) {
    int address = findAddress(request);
    return address != FREE_SLOT && readCommit(address).bodyDigest() == request.bodyDigest()
        ? readCommit(address).snapshotId()
        : Outcome.EventsCommitted.KEY_CONFLICT;
  }

  void expire(long logTimeMillis, long lifetimeMillis) {
    while (!fullChunks.isEmpty() || oldestOffset < openChunk.size()) {
      int address = toAddress(0, oldestOffset);
      Commit oldest = readCommit(address);
      if (oldest.logTimeMillis() + lifetimeMillis >= logTimeMillis) {
        return;
      }
      getTable(oldest.keyHigh()).remove(oldest, address);
      oldestOffset += oldest.length();
      if (!fullChunks.isEmpty() && oldestOffset == fullChunks.getFirst().size()) {
        fullChunks.removeFirst();
        firstChunkNumber = (firstChunkNumber + 1) % MAX_CHUNK_COUNT;
        oldestOffset = 0;
      }
    }
  }

  List<KeyChunk> encode() {
    return Stream.concat(fullChunks.stream(), Stream.of(new KeyChunk(openChunk.toByteArray())))
        .toList();
  }

  /** A key that expired and was used again occurs twice in the chunks. */
  private void append(Commit commit) {
    int address = toAddress(fullChunks.size(), openChunk.size());
    openChunk.writeUnsigned(commit.keyHigh());
    openChunk.writeUnsigned(commit.keyLow());
    openChunk.writeUnsigned(commit.bodyDigest());
    openChunk.writeUnsigned(commit.snapshotId());
    openChunk.writeUnsigned(commit.logTimeMillis());
    getTable(commit.keyHigh()).put(commit.keyHigh(), commit.keyLow(), address);
    if (openChunk.size() >= KeyChunk.FULL_BYTES) {
      fullChunks.add(new KeyChunk(openChunk.toByteArray()));
      openChunk.clear();
    }
  }

  private int findAddress(KeyedRequest request) {
    AddressTable table = getTable(request.keyDigestHigh());
    return table.slots[table.findSlotIndex(request.keyDigestHigh(), request.keyDigestLow())];
  }

  private AddressTable getTable(long keyHigh) {
    return tables.get((int) keyHigh & (TABLE_COUNT - 1));
  }

  private int toAddress(int chunkIndex, int offset) {
    return (((firstChunkNumber + chunkIndex) % MAX_CHUNK_COUNT) << OFFSET_BITS) | offset;
  }

  private Commit readCommit(int address) {
    int chunkIndex = Math.floorMod((address >> OFFSET_BITS) - firstChunkNumber, MAX_CHUNK_COUNT);
    int offset = address & ((1 << OFFSET_BITS) - 1);
    if (chunkIndex < fullChunks.size()) {
      return Commit.read(
          new ByteReader(fullChunks.get(chunkIndex).copyRange(offset, MAX_COMMIT_BYTES)));
    }
    ByteReader reader = new ByteReader(openChunk.array());
    reader.seek(offset);
    return Commit.read(reader);
  }

  private static int[] createSlots(int count) {
    int[] slots = new int[count];
    Arrays.fill(slots, FREE_SLOT);
    return slots;
  }
}
