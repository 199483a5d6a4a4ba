package io.snaproll.ingest.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** All tables of a source after one committed transaction. It stays readable until it is closed. */
public interface SourceSnapshot extends AutoCloseable {
  /** A part of one table. Several threads run tasks at once, each on a connection of its own. */
  interface CopyTask {
    TableMapping getTable();

    /**
     * Passes each row to {@code consumer}, in bounded memory, with no omitted value. The consumer
     * may block, and does not keep the row.
     */
    void copyRows(Consumer<SourceRow> consumer) throws IOException, SQLException;
  }

  /** Returns the indexes of the lake's columns for which the database's table has a column. */
  List<Integer> listMappedColumnIndexes(TableMapping mapping);

  /** Returns tasks that together deliver every row once. Each is run at most once. */
  List<CopyTask> listTasks() throws IOException, SQLException;

  /**
   * Returns the position from which a stream continues this snapshot. It is called after all tasks,
   * and throws if a change of the catalog may have affected what they read.
   */
  String checkPosition() throws IOException, SQLException;

  /** May be called twice. */
  @Override
  void close();
}
