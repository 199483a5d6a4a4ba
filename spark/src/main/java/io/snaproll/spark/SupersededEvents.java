package io.snaproll.spark;

import static com.google.common.base.Preconditions.checkState;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.schema.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/**
 * Finds the events that lose to another of the same key. The winner has the highest version, then
 * is a delete, then is the later event. Stateless.
 *
 * <p>No row is shuffled. An event becomes an entry of four longs: two of a hash of its key, the
 * version, and a rank, which is the position with the delete flag above it. Entries travel in
 * blocks, field by field, so Spark handles few records and they compress. Only the positions of the
 * losers travel back.
 *
 * <p>The hash has 127 bits and a new seed in each run. Two of 10^12 keys collide in 3 of 10^15
 * runs, and that run would report a difference that the next one does not.
 */
final class SupersededEvents {
  private static final int FIELD_COUNT = 4;
  private static final int LOW_HASH = 0;
  private static final int HIGH_HASH = 1;
  private static final int VERSION = 2;
  private static final int RANK = 3;
  private static final long DELETE_FLAG = 1L << 62;

  private SupersededEvents() {}

  /** Returns the superseded positions, in one partition for each task of {@code scan}. */
  static JavaRDD<long[]> findPositions(JavaSparkContext spark, Table table, TableScan scan) {
    List<Integer> columnIndexes = new ArrayList<>(table.keyColumnIndexes());
    int keyColumnCount = columnIndexes.size();
    columnIndexes.add(table.versionColumnIndex());
    long seed = new SecureRandom().nextLong();
    long rowCount = Math.max(1, scan.countStoredRows());
    int partitionCount = Math.toIntExact(Math.ceilDiv(rowCount, scan.getTaskEventCount()));
    // The margin is over 40 standard deviations of a partition's key count.
    int slotCount = Math.toIntExact(rowCount / partitionCount * 3 / 2 + 1024);
    long[] taskStarts = scan.listTaskStarts();

    spark.setCallSite(table + ": reading keys");
    JavaPairRDD<Integer, long[]> blocks =
        scan.distributeTasks()
            .flatMap(task -> task.openCursors(columnIndexes))
            .flatMapToPair(
                cursor ->
                    partitionEntries(readEntries(cursor, keyColumnCount, seed), partitionCount));
    spark.setCallSite(table + ": comparing versions");
    return blocks
        .partitionBy(new HashPartitioner(partitionCount))
        .values()
        .mapPartitionsToPair(entries -> splitByTask(selectLosers(entries, slotCount), taskStarts))
        .partitionBy(new HashPartitioner(taskStarts.length))
        .values();
  }

  private static LongArrayList readEntries(EventCursor cursor, int keyColumnCount, long seed) {
    LongArrayList entries = new LongArrayList(cursor.getMaxEventCount() * FIELD_COUNT);
    HashStream128 stream = Hashing.xxh3_128(seed).hashStream();
    while (cursor.advanceEvent()) {
      stream.reset();
      for (int i = 0; i < keyColumnCount; i++) {
        ColumnCursor column = cursor.getColumn(i);
        if (column.isText()) {
          stream.putByteArray(column.getText());
        } else {
          stream.putLong(column.getNumber());
        }
      }
      HashValue128 hash = stream.get();
      // Zero marks an empty slot.
      entries.add(hash.getLeastSignificantBits() | 1);
      entries.add(hash.getMostSignificantBits());
      entries.add(cursor.getColumn(keyColumnCount).getNumber());
      entries.add(cursor.getPosition() | (cursor.isDelete() ? DELETE_FLAG : 0));
    }
    return entries;
  }

  private static Iterator<Tuple2<Integer, long[]>> partitionEntries(
      LongArrayList entries, int partitionCount) {
    int[] counts = new int[partitionCount];
    for (int start = 0; start < entries.size(); start += FIELD_COUNT) {
      counts[reduceHash(entries.getLong(start + HIGH_HASH), partitionCount)]++;
    }
    long[][] blocks = new long[partitionCount][];
    List<Tuple2<Integer, long[]>> result = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      if (counts[partition] > 0) {
        blocks[partition] = new long[counts[partition] * FIELD_COUNT];
        result.add(new Tuple2<>(partition, blocks[partition]));
      }
    }
    for (int start = entries.size() - FIELD_COUNT; start >= 0; start -= FIELD_COUNT) {
      int partition = reduceHash(entries.getLong(start + HIGH_HASH), partitionCount);
      long[] block = blocks[partition];
      int index = --counts[partition];
      for (int field = 0; field < FIELD_COUNT; field++) {
        block[block.length / FIELD_COUNT * field + index] = entries.getLong(start + field);
      }
    }
    return result.iterator();
  }

  /** Keeps each key's best entry in a table with linear probing; returns the others' positions. */
  private static long[] selectLosers(Iterator<long[]> blocks, int slotCount) {
    long[] winners = new long[slotCount * FIELD_COUNT];
    LongArrayList losers = new LongArrayList();
    int keyCount = 0;
    while (blocks.hasNext()) {
      long[] block = blocks.next();
      int entryCount = block.length / FIELD_COUNT;
      for (int i = 0; i < entryCount; i++) {
        long lowHash = block[entryCount * LOW_HASH + i];
        long highHash = block[entryCount * HIGH_HASH + i];
        long version = block[entryCount * VERSION + i];
        long rank = block[entryCount * RANK + i];
        int slot = findSlot(winners, lowHash, highHash);
        if (winners[slot + LOW_HASH] == 0) {
          keyCount++;
          checkState(keyCount < slotCount, "a partition has slotCount=%s keys", slotCount);
        } else if (version > winners[slot + VERSION]
            || (version == winners[slot + VERSION] && rank > winners[slot + RANK])) {
          losers.add(winners[slot + RANK] & ~DELETE_FLAG);
        } else {
          losers.add(rank & ~DELETE_FLAG);
          continue;
        }
        winners[slot + LOW_HASH] = lowHash;
        winners[slot + HIGH_HASH] = highHash;
        winners[slot + VERSION] = version;
        winners[slot + RANK] = rank;
      }
    }
    return losers.toLongArray();
  }

  private static int findSlot(long[] winners, long lowHash, long highHash) {
    int slot = reduceHash(lowHash, winners.length / FIELD_COUNT) * FIELD_COUNT;
    while (winners[slot + LOW_HASH] != 0
        && (winners[slot + LOW_HASH] != lowHash || winners[slot + HIGH_HASH] != highHash)) {
      slot = slot + FIELD_COUNT == winners.length ? 0 : slot + FIELD_COUNT;
    }
    return slot;
  }

  private static Iterator<Tuple2<Integer, long[]>> splitByTask(long[] positions, long[] starts) {
    Arrays.sort(positions);
    List<Tuple2<Integer, long[]>> result = new ArrayList<>();
    int startIndex = positions.length;
    for (int taskIndex = starts.length - 1; startIndex > 0; taskIndex--) {
      int endIndex = startIndex;
      while (startIndex > 0 && positions[startIndex - 1] >= starts[taskIndex]) {
        startIndex--;
      }
      if (startIndex < endIndex) {
        result.add(new Tuple2<>(taskIndex, Arrays.copyOfRange(positions, startIndex, endIndex)));
      }
    }
    return result.iterator();
  }

  private static int reduceHash(long hash, int bound) {
    return (int) Math.unsignedMultiplyHigh(hash, bound);
  }
}
