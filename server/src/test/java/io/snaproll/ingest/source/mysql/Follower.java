package io.snaproll.ingest.source.mysql;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.ingest.source.SourceSettings;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.DroppedPartitionPolicy;
import io.snaproll.schema.RowText;
import io.snaproll.schema.SchemaDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Follows one table into a map. It fails if an insert finds its key or a delete does not, and uses
 * a new connector for each step, so only the position carries state.
 */
final class Follower implements ChangeSink {
  ConnectionSettings connection;
  DroppedPartitionPolicy partitionPolicy = DroppedPartitionPolicy.STOP;
  String position;

  private final TableMapping mapping;
  private Map<String, String> rowsByKey = new HashMap<>();

  /** {@code columns} are those of the lake's table, without its version column. */
  Follower(MySqlServer server, String tableName, String columns) {
    connection = server.createSettings("");
    String ddl =
        "CREATE TABLE t (version BIGINT NOT NULL, %s) WITH (version_column = 'version');"
            .formatted(columns);
    mapping =
        new TableMapping(
            "", tableName, SchemaDefinition.capture(ddl).compile().tables().getFirst());
  }

  SourceConnector createConnector() {
    return new MySqlConnector(
        new SourceSettings("shop", connection, List.of(mapping), "shop", partitionPolicy));
  }

  Follower copyTable() throws Exception {
    try (SourceConnector connector = createConnector()) {
      connector.validate();
      SourceSnapshot snapshot = connector.openSnapshot(1);
      rowsByKey = readSnapshot(snapshot);
      position = snapshot.checkPosition();
    }
    return this;
  }

  /** Streams up to a new snapshot, and returns that snapshot's rows. */
  Map<String, String> catchUp() throws Exception {
    try (SourceConnector connector = createConnector();
        ChangeStream stream = connector.openStream(1, position)) {
      SourceSnapshot snapshot = connector.openTemporarySnapshot();
      while (stream.readTransactionOf(snapshot, this)) {
        position = stream.checkPosition();
      }
      position = stream.checkPosition();
      return readSnapshot(snapshot);
    }
  }

  /** Streams until {@code condition} holds for the position, or the stream throws. */
  void streamUntil(Predicate<String> condition) throws Exception {
    try (SourceConnector connector = createConnector();
        ChangeStream stream = connector.openStream(1, position)) {
      waitUntil(
          () -> {
            stream.readTransaction(this, 100);
            position = stream.checkPosition();
            return condition.test(position);
          },
          Duration.ofSeconds(30));
    }
  }

  void assertStreamStops(String... expectedCauses) {
    assertThatThrownBy(() -> streamUntil(_ -> false))
        .isInstanceOf(SourceStoppedException.class)
        .hasMessageContainingAll(expectedCauses);
  }

  /** Checks that the stream leads to the rows of a new copy, and returns them. */
  List<String> assertStreamEqualsCopy() throws Exception {
    Map<String, String> copied = catchUp();
    assertThat(rowsByKey.keySet()).isEqualTo(copied.keySet());
    copied.forEach((key, row) -> assertThat(rowsByKey.get(key)).isEqualTo(row));
    return listRows();
  }

  /** Returns the rows in ascending order, with a bar between values, and NULL as empty text. */
  List<String> listRows() {
    return rowsByKey.values().stream().sorted().toList();
  }

  @Override
  public void insertRow(SourceRow row) {
    assertThat(rowsByKey.put(formatKey(row), formatRow(row))).isNull();
  }

  @Override
  public void updateRow(SourceRow oldRow, SourceRow newRow) {
    deleteRow(oldRow);
    insertRow(newRow);
  }

  @Override
  public void updateRow(SourceRow newRow) {
    updateRow(newRow, newRow);
  }

  @Override
  public void deleteRow(SourceRow oldRow) {
    assertThat(rowsByKey.remove(formatKey(oldRow))).isNotNull();
  }

  private Map<String, String> readSnapshot(SourceSnapshot snapshot) throws Exception {
    Map<String, String> rows = new HashMap<>();
    for (SourceSnapshot.CopyTask task : snapshot.listTasks()) {
      task.copyRows(row -> assertThat(rows.put(formatKey(row), formatRow(row))).isNull());
    }
    return rows;
  }

  private String formatKey(SourceRow row) {
    return formatValues(row, mapping.table().keyColumnIndexes().stream().mapToInt(index -> index));
  }

  private String formatRow(SourceRow row) {
    return formatValues(row, IntStream.range(1, mapping.table().columns().size()));
  }

  private static String formatValues(SourceRow row, IntStream columnIndexes) {
    return columnIndexes
        .mapToObj(index -> Objects.toString(RowText.formatValue(row.getValues(), index, 0), ""))
        .collect(joining("|"));
  }
}
