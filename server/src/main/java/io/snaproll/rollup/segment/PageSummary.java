package io.snaproll.rollup.segment;

import static com.google.common.math.LongMath.saturatedAdd;
import static io.snaproll.rollup.segment.Block.SLOT_COUNT;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Upper bounds of one accumulator in the blocks of one partition of a {@link SegmentPage}, at every
 * snapshot of its history. It is stored as a tree of the <em>maxima</em> of all blocks, a tree of
 * the <em>floors</em>, which leave out the leaders, and the leaders in descending order: the blocks
 * with the highest bounds over all slots.
 *
 * <p>Node 1 of a tree bounds the total of any slots, and nodes 2n and 2n + 1 that of slots within
 * either half of those of node n. A node has 16 bits.
 */
record PageSummary(long[] maxima, long[] floors, long[] leaders) {
  static final int LEADER_COUNT = 16;

  private static final int TREE_LENGTH = 2 * SLOT_COUNT;
  private static final int NODES_PER_WORD = Long.SIZE / Short.SIZE;
  private static final int TREE_WORD_COUNT = TREE_LENGTH / NODES_PER_WORD;

  static final int MAXIMA_FIELD = 0;
  static final int FLOORS_FIELD = TREE_WORD_COUNT * Long.BYTES;
  static final int LEADERS_FIELD = 2 * FLOORS_FIELD;
  static final int SIZE_BYTES = LEADERS_FIELD + LEADER_COUNT * Long.BYTES;

  /** Returns the bound that the tree at {@code offset} has for the slots of {@code slotMask}. */
  static long readBound(SegmentFile file, long offset, int slotMask) {
    long[] tree = new long[slotMask == SegmentPage.ALL_SLOTS ? 1 : TREE_WORD_COUNT];
    file.copyWords(offset, tree, tree.length);
    return computeBound(tree, slotMask);
  }

  static long computeBound(long[] tree, int slotMask) {
    return computeBound(tree, 1, SLOT_COUNT, Integer.toUnsignedLong(slotMask));
  }

  /** Bit 0 of {@code slots} is the first of the node's {@code slotCount} slots. */
  private static long computeBound(long[] tree, int node, int slotCount, long slots) {
    long bound =
        RoundedBounds.decodeBound((char) (tree[node / NODES_PER_WORD] >>> (node * Short.SIZE)));
    if (Long.bitCount(slots) == slotCount) {
      return bound;
    }
    int halfCount = slotCount / 2;
    long lowSlots = slots & ((1L << halfCount) - 1);
    long highSlots = slots >>> halfCount;
    return Math.min(
        bound,
        saturatedAdd(
            lowSlots == 0 ? 0 : computeBound(tree, 2 * node, halfCount, lowSlots),
            highSlots == 0 ? 0 : computeBound(tree, 2 * node + 1, halfCount, highSlots)));
  }

  /** Summarizes page after page, in constant memory. One thread owns it. */
  static final class Builder {
    private record Leader(int blockIndex, long bound, int slotMask, long[] cellBounds) {}

    private final int accumulatorIndex;
    private final PriorityQueue<Leader> leaders =
        new PriorityQueue<>(Comparator.comparingLong(Leader::bound));
    private final boolean mayWriteSummary;
    private final long[] nodes;
    private long[] cellBounds = LongArrays.EMPTY_ARRAY;

    /** All zeros between calls. */
    private final long[] nodeSums;

    private long maxBound;

    /** Without {@code mayWriteSummary}, it computes only {@link #getMaxBound}. */
    Builder(int accumulatorIndex, boolean mayWriteSummary) {
      this.accumulatorIndex = accumulatorIndex;
      this.mayWriteSummary = mayWriteSummary;
      nodes = new long[mayWriteSummary ? TREE_LENGTH : 0];
      nodeSums = new long[nodes.length];
    }

    /** Returns the highest bound over all slots of the added blocks. */
    long getMaxBound() {
      return maxBound;
    }

    void addBlock(int blockIndex, Block block) {
      long bound = 0;
      int cellCount = 0;
      cellBounds = LongArrays.grow(cellBounds, Integer.bitCount(block.slotMask()));
      for (int slots = block.slotMask(); slots != 0; slots &= slots - 1, cellCount++) {
        cellBounds[cellCount] =
            block.computeBound(Integer.numberOfTrailingZeros(slots), accumulatorIndex);
        bound = saturatedAdd(bound, cellBounds[cellCount]);
      }
      maxBound = Math.max(maxBound, bound);
      if (!mayWriteSummary) {
        return;
      }
      if (bound > (leaders.size() < LEADER_COUNT ? 0 : leaders.element().bound)) {
        leaders.add(
            new Leader(blockIndex, bound, block.slotMask(), Arrays.copyOf(cellBounds, cellCount)));
        if (leaders.size() > LEADER_COUNT) {
          var _ = removeLowestLeader();
        }
      } else if (bound > 0) {
        raiseNodes(block.slotMask(), cellBounds);
      }
    }

    /** The next call must be {@link #clear}. */
    PageSummary buildSummary() {
      long[] floors = encodeTree(nodes);
      long[] descending = new long[LEADER_COUNT];
      while (!leaders.isEmpty()) {
        Leader leader = removeLowestLeader();
        descending[leaders.size()] = RoundedBounds.createLeader(leader.blockIndex, leader.bound);
      }
      return new PageSummary(encodeTree(nodes), floors, descending);
    }

    /** The next call must be {@link #clear}. */
    void writeSummary(SegmentOutput output) throws IOException {
      PageSummary summary = buildSummary();
      for (long[] words : List.of(summary.maxima, summary.floors, summary.leaders)) {
        for (long word : words) {
          output.writeLong(word);
        }
      }
    }

    void clear() {
      if (maxBound > 0) {
        maxBound = 0;
        leaders.clear();
        Arrays.fill(nodes, 0);
      }
    }

    private Leader removeLowestLeader() {
      Leader leader = leaders.remove();
      raiseNodes(leader.slotMask, leader.cellBounds);
      return leader;
    }

    /** Visits the slots' nodes and their ancestors, each after its children. */
    private void raiseNodes(int slotMask, long[] bounds) {
      for (int slots = slotMask, i = 0; slots != 0; slots &= slots - 1) {
        nodeSums[SLOT_COUNT + Integer.numberOfTrailingZeros(slots)] = bounds[i++];
      }
      for (long level = (long) slotMask << SLOT_COUNT; level >>> 1 != 0; ) {
        long parents = 0;
        for (; level != 0; level &= level - 1) {
          int node = Long.numberOfTrailingZeros(level);
          nodes[node] = Math.max(nodes[node], nodeSums[node]);
          nodeSums[node / 2] = saturatedAdd(nodeSums[node / 2], nodeSums[node]);
          nodeSums[node] = 0;
          parents |= 1L << (node / 2);
        }
        level = parents;
      }
      nodeSums[0] = 0;
    }

    private static long[] encodeTree(long[] bounds) {
      long[] words = new long[TREE_WORD_COUNT];
      for (int node = 0; node < TREE_LENGTH; node++) {
        words[node / NODES_PER_WORD] |=
            RoundedBounds.encodeBound(bounds[node]) << (node * Short.SIZE);
      }
      return words;
    }
  }
}
