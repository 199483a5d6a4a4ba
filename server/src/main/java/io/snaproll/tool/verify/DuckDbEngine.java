package io.snaproll.tool.verify;

import io.snaproll.schema.Relation;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs each table's {@link Recompute} in the database of the comparison. One thread uses it. */
public final class DuckDbEngine implements RecomputeEngine {
  /**
   * Allows 128 bytes a row, so a batch stays small even if every row is superseded or a new group.
   */
  private static final long BATCH_ROWS_PER_MIB = 8192;

  private final DuckDb database;
  private final LocalFiles files;
  private final RelationRecompute relations;
  private final long maxBatchRowCount;

  public static DuckDbEngine open(Context context) throws IOException {
    context.database().prepareForViews(context.schema());
    return new DuckDbEngine(context);
  }

  /** The context's database is already prepared for views. */
  DuckDbEngine(Context context) throws IOException {
    database = context.database();
    files = new LocalFiles(context.store(), context.workspace().getDirectory());
    maxBatchRowCount =
        context.workspace().getMemoryLimitMib() * BATCH_ROWS_PER_MIB / database.getThreadCount();
    relations = new RelationRecompute(database, context.log());
  }

  @Override
  public TableEvents openTable(Table table, List<EventSource> sources) throws IOException {
    TableSql tableSql = new TableSql(table, files.prepareFiles(sources));
    return new TableEvents() {
      private @Nullable Recompute recompute;

      @Override
      public long countEvents() throws IOException {
        return database.countRows(tableSql.formatEventQuery());
      }

      @Override
      public boolean evaluateView(View view) throws IOException {
        getRecompute().evaluateView(view);
        return view.declaration().isPortable();
      }

      @Override
      public void retainRows() throws IOException {
        getRecompute().copyLiveRows();
      }

      private Recompute getRecompute() throws IOException {
        if (recompute == null) {
          recompute = new Recompute(database, tableSql, maxBatchRowCount);
        }
        return recompute;
      }
    };
  }

  @Override
  public boolean evaluateView(View view) throws IOException {
    return relations.evaluateView(view);
  }

  @Override
  public void evaluateRelation(View view, Relation relation) throws IOException {
    relations.evaluateRelation(view, relation);
  }
}
