package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.snaproll.change.ChangeReader;
import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Lake;
import io.snaproll.merge.index.BackfillKeys;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.View;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one view that one bucket has not published, as a buffer tree in the bucket's
 * entries. So they are flushed, checkpointed and restored with the rows that they came from.
 *
 * <p>A node has a range of the groups' ranks, and a list of change arrays, its <em>parts</em>. A
 * leaf that is full sums its parts, and splits if that leaves it half full. Any other node that is
 * full passes its parts to its children. So a change costs a sequential copy for each level, no
 * operation needs more heap than a few nodes, and the size follows the groups, not the rows. The
 * tree depends on the sequence of calls alone. One thread at a time uses it.
 */
final class DeferredSums {
  private static final int ROOT_ID = 1;
  private static final int LEVEL_BITS = 6;
  private static final int CHILD_COUNT = 1 << LEVEL_BITS;
  private static final int MAX_DEPTH = Integer.SIZE / LEVEL_BITS;
  private static final int MAX_PART_COUNT = 256;
  private static final int INNER_NODE_DIVISOR = 4;
  private static final int TYPICAL_RECORD_BYTES = 32;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Thousands of consecutive times of a series have one rank: a shard stores them together. */
  private static final int TIME_BITS_PER_RANK = 12;

  /** The groups of a longer series key have ranks of their own, which bounds the bytes of one. */
  private static final int MAX_SHARED_RANK_KEY_BYTES = 256;

  /** A node's id is a 1 bit followed by the leading bits of its ranks. */
  private record Node(int id, boolean hasChildren, int partCount, long sizeBytes) {}

  private final BucketEntries entries;
  private final View view;
  private final int bucketId;
  private final int shardCount;
  private final long maxNodeBytes;
  private final int timeShift;

  DeferredSums(Lake lake, BucketEntries entries, View view, int bucketId) {
    this.entries = entries;
    this.view = view;
    this.bucketId = bucketId;
    shardCount = lake.config().shardCount();
    maxNodeBytes = lake.thresholds().chunkBytes();
    timeShift =
        Math.min(
            LongMath.log2(view.timeBucketWidth(), RoundingMode.FLOOR) + TIME_BITS_PER_RANK,
            Long.SIZE - 1);
  }

  /** Returns the rank of the group of a record whose series key {@code change} has just read. */
  long readRank(ChangeReader change, int keyLength) {
    long keyHash = KeyBatch.computeHash(change.array(), change.seriesKeyOffset(), keyLength);
    long time = change.readTime();
    long timeGroup = keyLength > MAX_SHARED_RANK_KEY_BYTES ? time : time >> timeShift;
    return (keyHash + timeGroup * GOLDEN_RATIO) >>> Integer.SIZE;
  }

  /** {@code changes} has only records of groups of the view. */
  void addChanges(ByteWriter changes) throws IOException {
    addChanges(ROOT_ID, changes);
  }

  private void addChanges(int nodeId, ByteWriter changes) throws IOException {
    Node node = readNode(nodeId);
    long capacityBytes = computeCapacityBytes(node);
    if (computeDepth(nodeId) == MAX_DEPTH
        || (node.sizeBytes() + changes.size() < capacityBytes
            && node.partCount() < MAX_PART_COUNT)) {
      appendPart(node, changes);
      return;
    }
    ByteWriter content = new ByteWriter(Math.toIntExact(node.sizeBytes() + changes.size()));
    for (int i = 0; i < node.partCount(); i++) {
      byte[] part = readPart(nodeId, i);
      content.writeRaw(part, 0, part.length);
    }
    content.writeRaw(changes.array(), 0, changes.size());
    if (node.hasChildren()) {
      passToChildren(nodeId, content.array());
      return;
    }
    ChangeWriter sums = createSums(content.size());
    addRecords(content.array(), RankRange.ALL, sums);
    byte[] summed = sums.finish();
    if (summed.length == 0) {
      // To an operator bucket, an empty value is a deletion.
      writeNode(new Node(nodeId, false, 0, 0));
    } else if (summed.length < capacityBytes / 2) {
      content.clear();
      content.writeRaw(summed, 0, summed.length);
      appendPart(new Node(nodeId, false, 0, 0), content);
    } else {
      passToChildren(nodeId, summed);
    }
  }

  private void passToChildren(int nodeId, byte[] changes) throws IOException {
    writeNode(new Node(nodeId, true, 0, 0));
    int shift = computeRankShift(nodeId) - LEVEL_BITS;
    ByteWriter[] changesByChild = new ByteWriter[CHILD_COUNT];
    for (int i = 0; i < CHILD_COUNT; i++) {
      changesByChild[i] = new ByteWriter(changes.length / CHILD_COUNT * 5 / 4);
    }
    for (ChangeReader change = new ChangeReader(changes); change.nextRecord(); ) {
      long rank = readRank(change, change.readSeriesKey());
      change.copyRecord(changesByChild[(int) (rank >>> shift) & (CHILD_COUNT - 1)]);
    }
    for (int i = 0; i < CHILD_COUNT; i++) {
      if (changesByChild[i].size() > 0) {
        addChanges(nodeId << LEVEL_BITS | i, changesByChild[i]);
      }
    }
  }

  /** Siblings fill at the same rate, so their capacities differ, or they would overflow at once. */
  private long computeCapacityBytes(Node node) {
    long leafBytes =
        maxNodeBytes - Math.unsignedMultiplyHigh(node.id() * GOLDEN_RATIO, maxNodeBytes / 2);
    return node.hasChildren() ? leafBytes / INNER_NODE_DIVISOR : leafBytes;
  }

  private ChangeWriter createSums(long sizeBytes) {
    return new ChangeWriter(
        shardCount, (int) (Math.min(sizeBytes, maxNodeBytes) / TYPICAL_RECORD_BYTES) + 1);
  }

  /** {@code range} is {@link RankRange#ALL} itself if it is known to have every record. */
  @SuppressWarnings("ReferenceEquality")
  private void addRecords(byte[] changes, RankRange range, ChangeWriter sums) {
    long[] addends = new long[view.accumulatorCount()];
    for (ChangeReader change = new ChangeReader(changes); change.nextRecord(); ) {
      if (range != RankRange.ALL) {
        if (!range.containsRank(readRank(change, change.readSeriesKey()))) {
          continue;
        }
        change.seekRecord(change.recordOffset());
      }
      sums.appendRecord(change, addends);
    }
  }

  private void appendPart(Node node, ByteWriter changes) throws IOException {
    entries.putBackfillEntry(createKey(node.id(), 1 + node.partCount()), changes);
    writeNode(
        new Node(
            node.id(),
            node.hasChildren(),
            node.partCount() + 1,
            node.sizeBytes() + changes.size()));
  }

  private byte[] readPart(int nodeId, int partIndex) throws IOException {
    return requireNonNull(entries.get(createKey(nodeId, 1 + partIndex), 0));
  }

  private Node readNode(int nodeId) throws IOException {
    byte[] value = entries.get(createKey(nodeId, 0), 0);
    if (value == null) {
      return new Node(nodeId, false, 0, 0);
    }
    ByteReader reader = new ByteReader(value);
    return new Node(
        nodeId, reader.readByte() != 0, reader.readUnsignedInt(), reader.readUnsigned());
  }

  private void writeNode(Node node) throws IOException {
    ByteWriter value = new ByteWriter();
    value.writeByte(node.hasChildren() ? 1 : 0);
    value.writeUnsigned(node.partCount());
    value.writeUnsigned(node.sizeBytes());
    entries.putBackfillEntry(createKey(node.id(), 0), value);
  }

  private KeyBatch createKey(int nodeId, int entryIndex) {
    return BackfillKeys.createNodeKey(view.id(), bucketId, nodeId, entryIndex);
  }

  private static int computeDepth(int nodeId) {
    return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(nodeId)) / LEVEL_BITS;
  }

  private static int computeRankShift(int nodeId) {
    return Integer.SIZE - LEVEL_BITS * computeDepth(nodeId);
  }

  private static RankRange computeRanks(int nodeId) {
    int shift = computeRankShift(nodeId);
    long start = (long) (nodeId - Integer.highestOneBit(nodeId)) << shift;
    return new RankRange(start, start + (1L << shift));
  }

  /** The tree must not change while the reader is in use. */
  Reader openReader(RankRange range) {
    return new Reader(range);
  }

  /** Reads the sums of the groups of a range of ranks, node by node. */
  final class Reader {
    private final RankRange range;
    private final Deque<Integer> nodeIds = new ArrayDeque<>();
    private @Nullable Node node;
    private int partIndex;

    private Reader(RankRange range) {
      this.range = range;
      nodeIds.push(ROOT_ID);
    }

    /** Returns a change array, possibly empty, or null at the end. A group may come again. */
    byte @Nullable [] readNextSums() throws IOException {
      Node current = node;
      if (current == null || partIndex == current.partCount()) {
        if (nodeIds.isEmpty()) {
          return null;
        }
        current = openNode(nodeIds.pop());
      }
      RankRange ranks = computeRanks(current.id());
      boolean isContained = range.start() <= ranks.start() && ranks.end() <= range.end();
      ChangeWriter sums = createSums(current.sizeBytes());
      for (long sizeBytes = 0; partIndex < current.partCount() && sizeBytes < maxNodeBytes; ) {
        byte[] part = readPart(current.id(), partIndex++);
        addRecords(part, isContained ? RankRange.ALL : range, sums);
        sizeBytes += part.length;
      }
      return sums.finish();
    }

    private Node openNode(int nodeId) throws IOException {
      Node opened = readNode(nodeId);
      for (int i = CHILD_COUNT - 1; i >= 0 && opened.hasChildren(); i--) {
        RankRange ranks = computeRanks(nodeId << LEVEL_BITS | i);
        if (ranks.start() < range.end() && range.start() < ranks.end()) {
          nodeIds.push(nodeId << LEVEL_BITS | i);
        }
      }
      node = opened;
      partIndex = 0;
      return opened;
    }
  }
}
