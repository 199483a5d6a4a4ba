package io.snaproll.change;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.ViewPlan.Distribution;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
  private @Nullable Accumulators[] sumsByCount = {};

  /** By destination id less the number of shards. */
  private @Nullable ByteWriter[] records = {};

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
    Accumulators sums = getSums(target.accumulatorCount());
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
    ByteWriter record = getRecord((target.stage() - 1) * partitionCount + partition);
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
    List<ByteWriter> usedRecords = Arrays.stream(records).filter(Objects::nonNull).toList();
    Arrays.fill(records, null);
    ByteWriter lengths = new ByteWriter();
    int totalBytes = groupChanges.length;
    for (ByteWriter record : usedRecords) {
      lengths.writeUnsigned(record.size());
      totalBytes += record.size();
    }
    ByteWriter changes = new ByteWriter(totalBytes + lengths.size());
    usedRecords.forEach(record -> writeField(record, changes));
    changes.writeRaw(groupChanges, 0, groupChanges.length);
    sizeBytes = 0;
    return changes.takeByteArray();
  }

  private ByteWriter getRecord(int index) {
    if (index >= records.length) {
      records = Arrays.copyOf(records, index + 1);
    }
    ByteWriter record = records[index];
    if (record == null) {
      record = new ByteWriter(MIN_RECORD_BYTES + expectedRecordBytes);
      record.writeUnsigned(shardCount + index);
      record.writeUnsigned(0);
      records[index] = record;
    }
    return record;
  }

  private Accumulators getSums(int count) {
    if (count >= sumsByCount.length) {
      sumsByCount = Arrays.copyOf(sumsByCount, count + 1);
    }
    Accumulators sums = sumsByCount[count];
    if (sums == null) {
      sums = new Accumulators(count);
      sumsByCount[count] = sums;
    }
    return sums;
  }

  private static void writeField(ByteWriter field, ByteWriter target) {
    target.writeUnsigned(field.size());
    target.writeRaw(field.array(), 0, field.size());
  }
}
