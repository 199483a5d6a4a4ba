package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import io.snaproll.dataflow.DeferredKeyStore.Versions;
import io.snaproll.dataflow.KeyChanges.Delta;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the large side's rows of one deferred key from the old version of the small side to the new
 * one, in their order. It lives within the end of one snapshot, while neither side changes. One
 * thread at a time uses it.
 */
final class KeyRestatement {
  private static final int MAX_SLICE_ROW_COUNT = 128;
  private static final int MAX_SLICE_BYTES = 64 << 10;

  /** From plan version 2, a pair counts once for each {@link #BYTES_PER_PAIR} beyond this size. */
  private static final int SHORT_PAIR_BYTES = 128;

  /** Later stages copy and compare a long text several times. */
  private static final int BYTES_PER_PAIR = 16;

  /** From plan version 2, a small side that has outgrown its page has a version up to this size. */
  private static final int MAX_VERSION_PAGE_COUNT = 1024;

  final byte[] key;
  private final DeferredKeys keys;
  private final RowTree smallTree;
  private final RowTree largeTree;
  private final KeyVersion oldRows;

  /** Null if the small side has grown too large for a version. All rows must then move at once. */
  private final @Nullable KeyVersion newRows;

  private final KeyVersion retractedRows;
  private final @Nullable KeyVersion addedRows;
  private final boolean limitsOnlyDelay;
  private final int pairCountPerRow;

  /** Of the small side's rows with which each row is paired. */
  private final long pairedBytes;

  /** Null once the key is finished. */
  private @Nullable TreeCursor rows;

  private @Nullable EncodedRow cursor;

  /** {@code cursor} is null unless {@code versions} has new rows. */
  KeyRestatement(
      DeferredKeys keys,
      byte[] key,
      Versions versions,
      @Nullable EncodedRow cursor,
      boolean padsLargeSide,
      boolean limitsOnlyDelay)
      throws IOException {
    this.limitsOnlyDelay = limitsOnlyDelay;
    this.keys = keys;
    this.key = key;
    this.cursor = cursor;
    smallTree = keys.smallSide.openTree(key, 0);
    largeTree = keys.largeSide.openTree(key, 0);
    oldRows = versions.oldRows();
    KeyVersion target = versions.newRows() != null ? versions.newRows() : readCurrentRows();
    newRows = target;
    if (padsLargeSide || target == null) {
      retractedRows = oldRows;
      addedRows = target;
    } else {
      retractedRows = oldRows.removeCommonRows(target);
      addedRows = target.removeCommonRows(oldRows);
    }
    pairCountPerRow = retractedRows.countRows() + (addedRows == null ? 1 : addedRows.countRows());
    pairedBytes =
        retractedRows.getValue().length + (addedRows == null ? 0L : addedRows.getValue().length);
    rows =
        target != null && target.hasEqualRows(oldRows) ? null : new TreeCursor(largeTree, cursor);
  }

  boolean isFinished() {
    return rows == null;
  }

  boolean canPause() {
    return newRows != null;
  }

  /**
   * Gives {@code largeSide} the next rows, until they have {@code maxPairCount} pairs or fill a
   * slice. Returns the number of their pairs.
   */
  long pairNextRows(JoinSide largeSide, long maxPairCount) throws IOException {
    List<Delta> retractions = new ArrayList<>();
    List<Delta> additions = new ArrayList<>();
    long pairCount = 0;
    for (int bytes = 0;
        rows != null
            && (pairCount < maxPairCount || !canPause())
            && additions.size() < MAX_SLICE_ROW_COUNT
            && bytes < MAX_SLICE_BYTES; ) {
      EncodedRow row = rows.readNextRow();
      if (row == null) {
        rows = null;
      } else {
        long weight = keys.largeSide.readWeight(row);
        retractions.add(new Delta(row, -weight, 0));
        additions.add(new Delta(row, weight, 0));
        cursor = row;
        pairCount += countPairs(row);
        bytes += row.countBytes();
      }
    }
    largeSide.addPairing(
        DeferredKeys.createPairing(
            largeTree, retractions, retractedRows.openTree(smallTree), canPause()));
    largeSide.addPairing(
        DeferredKeys.createPairing(
            largeTree,
            additions,
            addedRows == null ? smallTree : addedRows.openTree(smallTree),
            canPause()));
    return pairCount;
  }

  private long countPairs(EncodedRow row) {
    long excessBytes =
        pairedBytes + (long) pairCountPerRow * (key.length + row.countBytes() - SHORT_PAIR_BYTES);
    return pairCountPerRow + (limitsOnlyDelay ? Math.max(0, excessBytes) / BYTES_PER_PAIR : 0);
  }

  /** Stores the key's versions, or removes it. Returns the cursor of an unfinished key. */
  @Nullable EncodedRow saveProgress() throws IOException {
    if (rows != null) {
      keys.store.putVersions(key, new Versions(oldRows, newRows));
      return cursor;
    }
    KeyVersion currentRows = readCurrentRows();
    if (newRows == null || (currentRows != null && currentRows.hasEqualRows(newRows))) {
      keys.store.removeKey(key);
    } else {
      keys.store.putVersions(key, new Versions(newRows, null));
    }
    return null;
  }

  private @Nullable KeyVersion readCurrentRows() throws IOException {
    return !smallTree.isLarge() || (limitsOnlyDelay && fitsVersion(smallTree))
        ? keys.smallSide.readVersion(smallTree, List.of())
        : null;
  }

  private static boolean fitsVersion(RowTree tree) throws IOException {
    long remainingBytes = (long) MAX_VERSION_PAGE_COUNT * tree.layout.pageBytes();
    TreeCursor rows = new TreeCursor(tree);
    for (EncodedRow row; remainingBytes >= 0 && (row = rows.readNextRow()) != null; ) {
      remainingBytes -= row.countBytes();
    }
    return remainingBytes >= 0;
  }
}
