package io.snaproll.tool.verify;

import io.snaproll.schema.Relation;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;

/** Computes the groups that {@link Verifier} compares with a cluster's. One thread uses it. */
public interface RecomputeEngine extends AutoCloseable {
  /** {@code schema} is that of the snapshot, and {@code database} runs the comparison. */
  record Context(
      ObjectStore store, Schema schema, Workspace workspace, DuckDb database, PrintWriter log) {}

  /** Starts an engine. */
  interface Factory {
    RecomputeEngine openEngine(Context context) throws IOException;
  }

  /** The events of one table up to the snapshot. It is valid until the next table is opened. */
  interface TableEvents {
    long countEvents() throws IOException;

    /**
     * Replaces the table {@code _groups} of the context's database with the rows of a view that
     * counts and sums the rows of this table alone.
     *
     * @return false if it ran a translation of the view's relation, instead of the declared text
     */
    boolean evaluateView(View view) throws IOException;

    /** Keeps the live rows for {@link RecomputeEngine#evaluateView}. */
    void retainRows() throws IOException;
  }

  /** {@code sources} are in event order, and their paths are keys of the context's store. */
  TableEvents openTable(Table table, List<EventSource> sources) throws IOException;

  /** Like {@link TableEvents#evaluateView}, for any view whose tables' rows are retained. */
  default boolean evaluateView(View view) throws IOException {
    evaluateRelation(view, view.relation());
    return false;
  }

  /** Like {@link #evaluateView}, for another relation with the view's tables and columns. */
  void evaluateRelation(View view, Relation relation) throws IOException;

  @Override
  default void close() {}
}
