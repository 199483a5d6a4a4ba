package io.snaproll.change;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Contribution;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Routes the changes of arrangements to operator buckets by the hash of their keys, and encodes
 * them as {@link Changes} describes. The output depends on the sequence of calls alone. One thread
 * owns it.
 */
public final class RowChangeWriter {
  /** Part of the lake format. */
  private static final Hasher64 KEY_HASHER = Hashing.xxh3_64();

  private final int shardCount;
  private final int partitionCount;
  private final Int2ObjectMap<ArrangedRows> codecsByArrangementId = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<ByteWriter> recordsByDestinationId = new Int2ObjectOpenHashMap<>();
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter values = new ByteWriter();
  private int sizeBytes;

  /** Each stage has {@code partitionCount} operator buckets. */
  public RowChangeWriter(int shardCount, int partitionCount) {
    this.shardCount = shardCount;
    this.partitionCount = partitionCount;
  }

  /** Drops a row whose key has a NULL. Returns the size of the row in bytes. */
  public int append(Arrangement target, Contribution row, long weight) {
    key.clear();
    values.clear();
    if (!getCodec(target).tryEncode(row, key, values)) {
      return key.size();
    }
    long keyHash = KEY_HASHER.hashBytesToLong(key.array(), 0, key.size());
    int partition = (int) Math.unsignedMultiplyHigh(keyHash, partitionCount);
    ByteWriter record =
        recordsByDestinationId.computeIfAbsent(
            shardCount + (target.stage() - 1) * partitionCount + partition,
            RowChangeWriter::beginRecord);
    int previousSize = record.size();
    record.writeUnsigned(target.id());
    writeField(key, record);
    writeField(values, record);
    record.writeSigned(weight);
    sizeBytes += record.size() - previousSize;
    return record.size() - previousSize;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the records followed by {@code groupChanges}, and forgets them. */
  public byte[] finish(byte[] groupChanges) {
    if (sizeBytes == 0) {
      return groupChanges;
    }
    ByteWriter changes = new ByteWriter(sizeBytes + groupChanges.length);
    int[] destinationIds = recordsByDestinationId.keySet().toIntArray();
    Arrays.sort(destinationIds);
    for (int destinationId : destinationIds) {
      writeField(recordsByDestinationId.remove(destinationId), changes);
    }
    changes.writeRaw(groupChanges, 0, groupChanges.length);
    sizeBytes = 0;
    return changes.toByteArray();
  }

  private ArrangedRows getCodec(Arrangement target) {
    ArrangedRows codec = codecsByArrangementId.get(target.id());
    if (codec == null) {
      codec = new ArrangedRows(target.fields(), target.keyColumnCount());
      codecsByArrangementId.put(target.id(), codec);
    }
    return codec;
  }

  private static ByteWriter beginRecord(int destinationId) {
    ByteWriter record = new ByteWriter();
    record.writeUnsigned(destinationId);
    record.writeUnsigned(0);
    return record;
  }

  private static void writeField(ByteWriter field, ByteWriter target) {
    target.writeUnsigned(field.size());
    target.writeRaw(field.array(), 0, field.size());
  }
}
