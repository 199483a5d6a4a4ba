package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The bounds of the log's state take away neither a snapshot nor an operation. */
class LogLimitsTest {
  private static final String TABLE_DDL =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, seller_id BIGINT NOT NULL)
        WITH (version_column = 'v');
      """;

  @Test
  @ExpectedFailure("the outcome of the REVOKE.*limit of 1000 schema changes")
  void revokeIsAppliedAfterAThousandSchemaChanges() {
    SchemaLog log =
        new SchemaLog(
            TABLE_DDL + "CREATE VIEW totals AS SELECT seller_id, COUNT(*) AS n FROM t GROUP BY 1");
    for (int i = 0; i < 1_000; i++) {
      proposeChange(log, "GRANT SELECT ON totals TO seller");
    }

    assertThat(proposeChange(log, "REVOKE SELECT ON totals FROM seller"))
        .as("the outcome of the REVOKE")
        .isEqualTo(new Outcome.Applied());
  }

  @Test
  @ExpectedFailure("the gap at a snapshot of whole transactions")
  void snapshotOfWholeTransactionsStaysReadableAfterManyLargeOnes() {
    SchemaLog log =
        new SchemaLog(TABLE_DDL + "CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (t)");
    commitRows(log, 0, "p");
    long wholeId = log.getSnapshotId();
    assertThat(log.getState().getSources().findTableGap(0, wholeId)).isNull();

    for (int commitCount = 1; commitCount <= 70; commitCount++) {
      commitRows(log, commitCount, null);
      commitRows(log, commitCount, "p");
      log.expireSnapshots();
    }

    assertThat(log.getState().getSources().findTableGap(0, wholeId))
        .as("the gap at a snapshot of whole transactions")
        .isNull();
  }

  /** Omits the copy of the manifest by {@link SchemaLog}, whose size grows with each change. */
  private static @Nullable Outcome proposeChange(SchemaLog log, String ddl) {
    Schema base = log.getSchema();
    Command command = Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1);
    long id = log.getSnapshotId() + 1;
    return log.getState()
        .apply(new LogEntry(id, 0, 0, List.of(new Proposal(id, 0, command))))
        .get(id);
  }

  /** A null {@code position} commits a part of a transaction. */
  private static void commitRows(SchemaLog log, long commitCount, @Nullable String position) {
    List<EventFile> files = List.of(new EventFile(0, "data/t/small/file", 1, 1, 0, 1));
    SourceCommit source = new SourceCommit("shop@0", 0, commitCount, 1, position, null, 0, 0);
    assertThat(
            log.applyCommand(new Command.CommitEvents(files, 1, List.of(), List.of(), 0, source)))
        .isInstanceOf(Outcome.EventsCommitted.class);
  }
}
