package io.snaproll.merge;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps erased values out of one bucket's index. One compaction of the whole index rewrites the
 * rows. It cannot tell when a row was stored, so the table's rows after {@link
 * Erasure#maxSnapshotId} get a stamp, and keep their values. An index that needs no such
 * compaction, because it is built while the events are rewritten, masks the rows as it stores them.
 * So does any index up to the cutoff of an erasure without that snapshot id.
 *
 * <p>A column that was ever erased uses no {@link TextDictionary}, which would keep its values. One
 * thread at a time uses an instance.
 */
final class BucketEraser {
  private final SchemaCatalog catalog;
  private final Erasures initial;
  private Erasure.@Nullable Mask mask;
  private int maskNumber;

  BucketEraser(SchemaCatalog catalog) {
    this.catalog = catalog;
    initial = catalog.getErasures();
    if (initial.phase() == Erasures.Phase.EVENT_FILES) {
      startMasking(initial);
    }
  }

  /**
   * Sets up the codecs for the events of {@code snapshotId}. It pins those of erased tables: the
   * compaction deletes dictionaries whose codes may be in values that were read before it.
   */
  void prepareCodecs(RowCodecCache codecs, long snapshotId) throws IOException {
    Erasures current = catalog.getErasures();
    if (current.count() == 0) {
      return;
    }
    if (current.count() > maskNumber && snapshotId >= current.startSnapshotId()) {
      startMasking(current);
    }
    boolean isAfterCutoff =
        current.countRequired() >= maskNumber && snapshotId > current.cutoffSnapshotId();
    for (int tableId = 0; tableId < codecs.countTables(); tableId++) {
      List<Integer> erasedIndexes = initial.columnIndexesByTableId().get(tableId);
      if (erasedIndexes != null) {
        codecs.pinCodec(tableId).disableDictionaries(erasedIndexes);
      }
      if (mask != null && mask.erasure().tableId() == tableId) {
        codecs.pinCodec(tableId).disableDictionaries(mask.erasure().columnIndexes());
      }
    }
    boolean isMasked =
        mask != null && !isAfterCutoff && !mask.erasure().precedesSnapshot(snapshotId);
    for (RowCodec codec : codecs.getPinnedCodecs()) {
      codec.setMask(isMasked ? mask : null);
      codec.setStamp(RowCodec.NO_STAMP);
    }
    if (current.rewritesData() && current.last().precedesSnapshot(snapshotId)) {
      codecs.pinCodec(current.last().tableId()).setStamp(snapshotId);
    }
  }

  /** Returns what applies the last erasure to the entries that {@code index} has now. */
  static KeyIndex.Rewriter createRewriter(Table table, Erasures erasures, KeyIndex index)
      throws IOException {
    List<Integer> columnIndexes = erasures.last().columnIndexes();
    List<byte[]> dictionaryKeys =
        columnIndexes.stream().map(i -> TextDictionary.encodeKey(table.id(), i)).toList();
    RowCodec codec = new RowCodec(table, index::get);
    codec.disableDictionaries(
        erasures.columnIndexesByTableId().getOrDefault(table.id(), List.of()));
    codec.disableDictionaries(columnIndexes);
    codec.freezeDictionaries();
    Erasure.Mask mask = erasures.last().createMask(table);
    KeyEncoder keyEncoder = new KeyEncoder(table);
    RowBatch keyRows = new RowBatch(table, 1);
    keyRows.addRow();
    Overlay unusedOverlay = new Overlay();
    return (key, value) -> {
      if (ViewProjector.isOverflowKey(key)) {
        String failure = Backfill.removeValues(ViewProjector.decodeOverflow(value));
        return ViewProjector.encodeOverflow(failure).toByteArray();
      }
      if (!keyEncoder.tryDecode(key, keyRows, 0)) {
        return key[0] == 0 && dictionaryKeys.stream().anyMatch(other -> Arrays.equals(key, other))
            ? null
            : value;
      }
      if (RowCodec.isTombstone(value)) {
        return value;
      }
      long stamp = RowCodec.getStamp(value);
      boolean isLaterRow = erasures.last().precedesSnapshot(stamp);
      codec.setMask(isLaterRow ? null : mask);
      // The erasure's queued parts need the stamp too.
      codec.setStamp(isLaterRow ? stamp : RowCodec.NO_STAMP);
      return codec.encode(codec.decode(value, keyRows, 0), 0, unusedOverlay).toByteArray();
    };
  }

  private void startMasking(Erasures erasures) {
    Table table = catalog.getVersions().getLatest().tables().get(erasures.last().tableId());
    mask = erasures.last().createMask(table);
    maskNumber = erasures.count();
  }
}
