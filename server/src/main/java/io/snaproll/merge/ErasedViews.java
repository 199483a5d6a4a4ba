package io.snaproll.merge;

import io.snaproll.lake.Erasures;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.TablePurges;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;

/**
 * The dropped views that read an erased column or a purged table. A replay of their snapshots sees
 * other values than the first merge did, so it cuts other chunks, in which the changes of all views
 * have moved. Each state of the erasures and purges therefore numbers the chunks of these snapshots
 * in a range of its own, and no subscriber can continue one numbering with another.
 */
record ErasedViews(Erasures erasures, TablePurges purges, SchemaCatalog catalog) {
  private static final int INDEX_RANGE_LENGTH = 1 << 20;

  /** Keeps a chunk index within the nine digits of a segment's key. */
  private static final int INDEX_RANGE_COUNT = 900;

  static ErasedViews fromCatalog(SchemaCatalog catalog) {
    return new ErasedViews(
        catalog.getErasures(), catalog.getVersions().history().purges(), catalog);
  }

  /**
   * Returns this instance, unless another table was purged. A merger calls it for each snapshot.
   */
  ErasedViews withCurrentPurges() {
    TablePurges current = catalog.getVersions().history().purges();
    return current.tables().size() == purges.tables().size()
        ? this
        : new ErasedViews(erasures, current, catalog);
  }

  /** Returns whether {@code view} of {@code schema} may see erased values. */
  boolean contains(Schema schema, View view) {
    return purges.isReadBy(view)
        || (readsErasedColumn(schema, view) && erasures.affects(view, catalog.getVersions()));
  }

  private boolean readsErasedColumn(Schema schema, View view) {
    return precedesErasure(schema)
        && findErasureSchema().findView(view.id()).isEmpty()
        && (erasures.last().isReadBy(view) || erasures.hasColumnOf(view));
  }

  /** While the events are being rewritten, the changes of such a view would depend on timing. */
  boolean mustSkip(Schema schema, View view) {
    return purges.isReadBy(view)
        || (erasures.rewritesData()
            && readsErasedColumn(schema, view)
            && erasures.last().isReadBy(view));
  }

  /**
   * Returns the index of the second chunk of {@code snapshotId}. The first always has 0. A view
   * that no erasure affects counts here too, because a replay below feature level 5 omitted it.
   */
  int getSecondChunkIndex(long snapshotId) {
    Schema schema = catalog.getVersions().findSchema(snapshotId);
    if (!(precedesErasure(schema) || purges.hasTableOf(schema))
        || schema.views().stream()
            .noneMatch(view -> purges.isReadBy(view) || readsErasedColumn(schema, view))) {
      return 1;
    }
    int stateNumber =
        2 * erasures.count()
            + (erasures.rewritesData() ? 0 : 1)
            + purges.tables().size()
            + (erasures.readableSchemaVersions().isEmpty() ? 0 : 1);
    return (1 + stateNumber % INDEX_RANGE_COUNT) * INDEX_RANGE_LENGTH;
  }

  /** Returns whether a merge that starts now would number its chunks so that it never gets here. */
  boolean isObsolete(ChangePosition position) {
    if (position.chunkIndex() == 0) {
      return false;
    }
    int secondIndex = getSecondChunkIndex(position.snapshotId());
    return secondIndex > 1
        && position.chunkIndex() / INDEX_RANGE_LENGTH != secondIndex / INDEX_RANGE_LENGTH;
  }

  private boolean precedesErasure(Schema schema) {
    return erasures.count() > 0 && schema.version() < findErasureSchema().version();
  }

  /** The entry that starts an erasure also drops the table's current rows. */
  private Schema findErasureSchema() {
    return catalog.getVersions().findSchema(erasures.startSnapshotId());
  }
}
