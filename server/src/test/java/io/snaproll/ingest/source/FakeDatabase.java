package io.snaproll.ingest.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A database of the tables {@code (id, amount, note)}, with its whole history. A position is a
 * count of transactions.
 */
final class FakeDatabase {
  private static final int TASKS_PER_TABLE = 3;

  record RowKey(int tableIndex, long id) implements Comparable<RowKey> {
    @Override
    public int compareTo(RowKey other) {
      return tableIndex == other.tableIndex
          ? Long.compare(id, other.id)
          : Integer.compare(tableIndex, other.tableIndex);
    }
  }

  record Row(RowKey key, long amount, @Nullable String note) {}

  /** Without {@code hasOldValues}, the log has only the old key, and omits an unchanged note. */
  record Change(@Nullable Row oldRow, @Nullable Row newRow, boolean hasOldValues) {}

  /** Runs at each call and row of a connector. */
  interface Fault {
    void inject() throws IOException;
  }

  private final List<List<Change>> transactions = new ArrayList<>();
  private final List<Map<RowKey, Row>> states = new ArrayList<>(List.of(Map.of()));
  final Set<Long> slotGenerations = ConcurrentHashMap.newKeySet();
  volatile Fault fault = () -> {};
  volatile Fault temporarySnapshotFault = () -> {};
  volatile Fault cleanupFault = () -> {};
  volatile boolean hasAddedColumns = true;
  private int acknowledgedCount;

  synchronized Map<RowKey, Row> getRows() {
    return states.getLast();
  }

  synchronized Map<RowKey, Row> getRows(int transactionCount) {
    return states.get(transactionCount);
  }

  synchronized int countTransactions() {
    return transactions.size();
  }

  synchronized int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Commits {@code changes}, which lead to {@code rows} unless the log misses something. */
  synchronized void commit(List<Change> changes, Map<RowKey, Row> rows) {
    transactions.add(List.copyOf(changes));
    states.add(new TreeMap<>(rows));
  }

  /** Inserts or updates rows in one transaction. */
  void putRows(List<Row> newRows) {
    Map<RowKey, Row> rows = new TreeMap<>(getRows());
    commit(
        newRows.stream().map(row -> new Change(rows.put(row.key, row), row, true)).toList(), rows);
  }

  SourceConnector createConnector(SourceSettings settings) {
    return new Connector(settings.tables());
  }

  private synchronized List<Change> getTransaction(int index) {
    return transactions.get(index);
  }

  private final class Connector implements SourceConnector {
    private final List<TableMapping> tables;

    Connector(List<TableMapping> tables) {
      this.tables = tables;
    }

    @Override
    public void validate() throws IOException {
      fault.inject();
    }

    @Override
    public SourceSnapshot openSnapshot(long generation) {
      if (!slotGenerations.add(generation)) {
        throw new SourceStoppedException("generation " + generation + " was granted twice");
      }
      return new Snapshot(this, countTransactions());
    }

    @Override
    public SourceSnapshot openTemporarySnapshot() throws IOException {
      temporarySnapshotFault.inject();
      return new Snapshot(this, countTransactions());
    }

    @Override
    public ChangeStream openStream(long generation, String position) {
      if (!slotGenerations.contains(generation)
          || Integer.parseInt(position) < getAcknowledgedCount()) {
        throw new SourceStoppedException("the log after position " + position + " was released");
      }
      return new Stream(this, Integer.parseInt(position));
    }

    @Override
    public void dropResources(long generation) throws IOException {
      cleanupFault.inject();
      slotGenerations.removeIf(other -> other < generation);
    }

    @Override
    public void close() {}

    SourceRow convertRow(Row row, boolean omitsAmount, boolean omitsNote) {
      SourceRow converted = new SourceRow(tables.get(row.key.tableIndex));
      converted.setInteger(0, row.key.id);
      converted.setInteger(2, row.amount);
      if (row.note != null) {
        converted.setText(3, row.note);
      }
      if (omitsAmount) {
        converted.setOmitted(2);
      }
      if (omitsNote) {
        converted.setOmitted(3);
      }
      return converted;
    }
  }

  private final class Snapshot implements SourceSnapshot {
    private final Connector connector;
    private final int transactionCount;

    Snapshot(Connector connector, int transactionCount) {
      this.connector = connector;
      this.transactionCount = transactionCount;
    }

    @Override
    public List<Integer> listMappedColumnIndexes(TableMapping mapping) {
      return mapping.table().listVisibleColumnIndexes().stream()
          .filter(index -> hasAddedColumns || index < mapping.table().initialColumnCount())
          .toList();
    }

    @Override
    public List<CopyTask> listTasks() {
      List<CopyTask> tasks = new ArrayList<>();
      for (int i = 0; i < connector.tables.size() * TASKS_PER_TABLE; i++) {
        tasks.add(createTask(i / TASKS_PER_TABLE, i % TASKS_PER_TABLE));
      }
      return tasks;
    }

    private CopyTask createTask(int tableIndex, int remainder) {
      return new CopyTask() {
        @Override
        public TableMapping getTable() {
          return connector.tables.get(tableIndex);
        }

        @Override
        public void copyRows(Consumer<SourceRow> consumer) throws IOException {
          for (Row row : getRows(transactionCount).values()) {
            if (row.key.tableIndex == tableIndex && row.key.id % TASKS_PER_TABLE == remainder) {
              fault.inject();
              consumer.accept(connector.convertRow(row, false, false));
            }
          }
        }
      };
    }

    @Override
    public String checkPosition() {
      return Integer.toString(transactionCount);
    }

    @Override
    public void close() {}
  }

  private final class Stream implements ChangeStream {
    private final Connector connector;
    private int transactionCount;

    Stream(Connector connector, int transactionCount) {
      this.connector = connector;
      this.transactionCount = transactionCount;
    }

    @Override
    public boolean readTransaction(ChangeSink sink, long timeoutMillis) throws IOException {
      if (transactionCount == countTransactions()) {
        LockSupport.parkNanos(1_000_000);
        return false;
      }
      for (Change change : getTransaction(transactionCount++)) {
        fault.inject();
        deliverChange(change, sink);
      }
      return true;
    }

    private void deliverChange(Change change, ChangeSink sink) {
      boolean isKeyOnly = !change.hasOldValues;
      Row oldRow = change.oldRow;
      Row newRow = change.newRow;
      if (oldRow != null && newRow != null) {
        boolean omitsNote = newRow.note != null && newRow.note.equals(oldRow.note);
        SourceRow converted = connector.convertRow(newRow, false, omitsNote);
        if (isKeyOnly && oldRow.key.equals(newRow.key)) {
          sink.updateRow(converted);
        } else {
          sink.updateRow(connector.convertRow(oldRow, isKeyOnly, isKeyOnly), converted);
        }
      } else if (newRow != null) {
        sink.insertRow(connector.convertRow(newRow, false, false));
      } else if (oldRow != null) {
        sink.deleteRow(connector.convertRow(oldRow, isKeyOnly, isKeyOnly));
      }
    }

    @Override
    public boolean readTransactionOf(SourceSnapshot snapshot, ChangeSink sink) throws IOException {
      return transactionCount < ((Snapshot) snapshot).transactionCount && readTransaction(sink, 0);
    }

    @Override
    public String checkPosition() throws IOException {
      fault.inject();
      return Integer.toString(transactionCount);
    }

    @Override
    public void acknowledge(String position) {
      synchronized (FakeDatabase.this) {
        acknowledgedCount = Math.max(acknowledgedCount, Integer.parseInt(position));
      }
    }

    @Override
    public Lag measureLag() {
      return new Lag(0, 0);
    }

    @Override
    public void close() {}
  }
}
