package io.snaproll.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a SELECT reads: a view, or rows that follow from the schema. Immutable. */
sealed interface Relation permits Relation.Constant, ViewRelation {
  List<ResultColumn> columns();

  record Constant(List<ResultColumn> columns, RowSet rows) implements Relation {
    /** The source of a SELECT without FROM. */
    static final Constant ONE_ROW =
        new Constant(List.of(), RowSet.of(List.<@Nullable Object[]>of(new Object[0])));
  }
}
