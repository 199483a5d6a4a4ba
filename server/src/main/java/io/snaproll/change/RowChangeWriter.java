package io.snaproll.change;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.ViewPlan.Distribution;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Routes the changes of arrangements to operator buckets by their {@link Distribution}, and encodes
 * them as {@link Changes} describes. The output depends on the sequence of calls alone. One thread
 * owns it.
 */
public final class RowChangeWriter {
  /** Part of the lake format. */
  private static final Hasher64 KEY_HASHER = Hashing.xxh3_64();

  private static final int MIN_RECORD_BYTES = 64;

  private final int shardCount;
  private final int partitionCount;
  private final Int2ObjectMap<Accumulators> sumsByCount = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<ByteWriter> recordsByDestinationId = new Int2ObjectOpenHashMap<>();
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter values = new ByteWriter();
  private final byte[] packedUuid = new byte[UuidText.PACKED_BYTES];
  private final int expectedRecordBytes;
  private int sizeBytes;

  /** Each stage has {@code partitionCount} operator buckets. */
  public RowChangeWriter(int shardCount, int partitionCount) {
    this(shardCount, partitionCount, 0);
  }

  /** {@code expectedRecordBytes} only sizes buffers. */
  public RowChangeWriter(int shardCount, int partitionCount, int expectedRecordBytes) {
    this.expectedRecordBytes = expectedRecordBytes;
    this.shardCount = shardCount;
    this.partitionCount = partitionCount;
  }

  /** Returns the size of the row's copies in bytes. */
  public int append(Arrangement target, Contribution row, long weight) {
    key.clear();
    key.writeUnsigned(target.id());
    int idBytes = key.size();
    values.clear();
    for (int i = 0; i < row.dimensionCount(); i++) {
      if (i < target.keyColumnCount()) {
        ArrangedValues.writeValue(row, i, packedUuid, key);
      } else if (i < target.getValueIndex()) {
        SortValues.writeValue(row, i, target.sortOrders().get(i - target.keyColumnCount()), values);
      } else {
        ArrangedValues.writeValue(row, i, packedUuid, values);
      }
    }
    long keyHash = KEY_HASHER.hashBytesToLong(key.array(), idBytes, key.size() - idBytes);
    int partition = (int) Math.unsignedMultiplyHigh(keyHash, partitionCount);
    Accumulators sums = sumsByCount.computeIfAbsent(target.accumulatorCount(), Accumulators::new);
    sums.setProducts(row.accumulators(), weight);
    int rangeLength = Math.min(Distribution.RANGE_LENGTH, partitionCount);
    return switch (target.distribution()) {
      case BY_KEY -> appendCopy(target, partition, sums);
      case SPREAD -> {
        long valuesHash = KEY_HASHER.hashBytesToLong(values.array(), 0, values.size());
        int offset = (int) Math.unsignedMultiplyHigh(valuesHash, rangeLength);
        yield appendCopy(target, (partition + offset) % partitionCount, sums);
      }
      case REPLICATED -> {
        int copyBytes = 0;
        for (int offset = 0; offset < rangeLength; offset++) {
          copyBytes += appendCopy(target, (partition + offset) % partitionCount, sums);
        }
        yield copyBytes;
      }
    };
  }

  private int appendCopy(Arrangement target, int partition, Accumulators sums) {
    ByteWriter record =
        recordsByDestinationId.computeIfAbsent(
            shardCount + (target.stage() - 1) * partitionCount + partition, this::beginRecord);
    int previousSize = record.size();
    writeField(key, record);
    sums.writeRow(values.array(), 0, values.size(), record);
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
    int[] destinationIds = recordsByDestinationId.keySet().toIntArray();
    Arrays.sort(destinationIds);
    ByteWriter lengths = new ByteWriter();
    int totalBytes = groupChanges.length;
    for (ByteWriter record : recordsByDestinationId.values()) {
      lengths.writeUnsigned(record.size());
      totalBytes += record.size();
    }
    ByteWriter changes = new ByteWriter(totalBytes + lengths.size());
    for (int destinationId : destinationIds) {
      writeField(recordsByDestinationId.remove(destinationId), changes);
    }
    changes.writeRaw(groupChanges, 0, groupChanges.length);
    sizeBytes = 0;
    return changes.takeByteArray();
  }

  private ByteWriter beginRecord(int destinationId) {
    ByteWriter record = new ByteWriter(MIN_RECORD_BYTES + expectedRecordBytes);
    record.writeUnsigned(destinationId);
    record.writeUnsigned(0);
    return record;
  }

  private static void writeField(ByteWriter field, ByteWriter target) {
    target.writeUnsigned(field.size());
    target.writeRaw(field.array(), 0, field.size());
  }
}
