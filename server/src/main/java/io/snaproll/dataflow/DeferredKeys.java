package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.EncodedRow;
import io.snaproll.dataflow.DeferredKeyStore.Versions;
import io.snaproll.dataflow.KeyChanges.Delta;
import io.snaproll.dataflow.Pairing.Results;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Keeps the changes of one input of a join, the <em>small side</em>, from being paired at once with
 * a key of many rows in the other, the <em>large side</em>. Such a key is <em>deferred</em> until a
 * {@link Restatement} has finished it.
 *
 * <p>Invariant: each row of a deferred key's large side is paired with one {@link KeyVersion} of
 * the small side, and padded by it: the new one up to the cursor, and the old one behind it. The
 * small side's own padding is always current.
 *
 * <p>A key is deferred by the sizes that its sides had at the start of the snapshot. So the state
 * and the net output of a snapshot depend on its net input alone, not on its order or its batches,
 * which differ in a replay after an erasure. One thread at a time uses it.
 */
final class DeferredKeys {
  final DeferredKeyStore store;
  final ArrangementUpdater smallSide;
  final ArrangementUpdater largeSide;
  private final KeyHashes addedKeys = new KeyHashes();

  DeferredKeys(DeferredKeyStore store, ArrangementUpdater smallSide, ArrangementUpdater largeSide) {
    this.store = store;
    this.smallSide = smallSide;
    this.largeSide = largeSide;
  }

  void beginSnapshot() throws IOException {
    store.loadHeader();
    addedKeys.removeAll();
  }

  /** Takes changes of the small side, and returns whether they must not be paired. */
  boolean tryDeferChanges(KeyChanges changes, RowTree largeTree) throws IOException {
    RowTree tree = changes.tree;
    boolean isDue = largeSide.wasLarge(largeTree) && !smallSide.wasLarge(tree);
    if (!isDue && store.isEmpty()) {
      return false;
    }
    byte[] key = smallSide.copyKey(tree);
    Versions versions = store.isEmpty() ? null : store.findVersions(key);
    if (versions == null) {
      if (!isDue || changes.deltas.isEmpty()) {
        return false;
      }
      versions = new Versions(smallSide.readVersion(tree, changes.deltas), null);
      store.addKey(key, versions.oldRows());
      addedKeys.toggleKey(key);
    }
    // Changes that cancel leave no trace, as if they had been in one batch.
    if (addedKeys.containsKey(key)
        && versions.newRows() == null
        && !tree.isLarge()
        && smallSide.readVersion(tree, List.of()).hasEqualRows(versions.oldRows())) {
      store.removeKey(key);
      addedKeys.toggleKey(key);
    }
    return true;
  }

  /**
   * Takes changes of the large side. If their key is deferred, it adds their pairings with the
   * versions of the small side, and returns true.
   */
  boolean tryPairChanges(KeyChanges changes, RowTree smallTree, Collection<Pairing> pairings)
      throws IOException {
    Versions versions =
        store.isEmpty() ? null : store.findVersions(largeSide.copyKey(changes.tree));
    if (versions == null) {
      return false;
    }
    List<Delta> oldDeltas = changes.deltas;
    if (versions.newRows() != null) {
      EncodedRow cursor = requireNonNull(store.getPosition().cursor());
      List<Delta> newDeltas = new ArrayList<>();
      oldDeltas = new ArrayList<>();
      for (Delta delta : changes.deltas) {
        (delta.row().compareValues(cursor) <= 0 ? newDeltas : oldDeltas).add(delta);
      }
      pairings.add(
          createPairing(changes.tree, newDeltas, versions.newRows().openTree(smallTree), false));
    }
    pairings.add(
        createPairing(changes.tree, oldDeltas, versions.oldRows().openTree(smallTree), false));
    return true;
  }

  static Pairing createPairing(
      RowTree largeTree, List<Delta> deltas, RowTree version, boolean canPause) {
    return new Pairing(largeTree, deltas, version, Results.PAIRS_AND_OWN_PADDING, canPause);
  }
}
