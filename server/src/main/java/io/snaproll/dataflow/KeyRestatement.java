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

  final byte[] key;
  private final DeferredKeys keys;
  private final RowTree smallTree;
  private final RowTree largeTree;
  private final KeyVersion oldRows;

  /** Null if the small side has grown too large for a version. All rows must then move at once. */
  private final @Nullable KeyVersion newRows;

  private final KeyVersion retractedRows;
  private final @Nullable KeyVersion addedRows;
  private final int pairCountPerRow;

  /** Null once the key is finished. */
  private @Nullable TreeCursor rows;

  private @Nullable EncodedRow cursor;

  /** {@code cursor} is null unless {@code versions} has new rows. */
  KeyRestatement(
      DeferredKeys keys,
      byte[] key,
      Versions versions,
      @Nullable EncodedRow cursor,
      boolean padsLargeSide)
      throws IOException {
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
        pairCount += pairCountPerRow;
        bytes += row.countBytes();
      }
    }
    largeSide.addPairing(
        DeferredKeys.createPairing(largeTree, retractions, retractedRows.openTree(smallTree)));
    largeSide.addPairing(
        DeferredKeys.createPairing(
            largeTree, additions, addedRows == null ? smallTree : addedRows.openTree(smallTree)));
    return pairCount;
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
    return smallTree.isLarge() ? null : keys.smallSide.readVersion(smallTree, List.of());
  }
}
