package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.sql.engine.StatementTimer;
import io.snaproll.sql.value.SessionZone;
import java.util.concurrent.Executor;

/**
 * Who sends a statement, and for which snapshot.
 *
 * @param options choose the schema too
 * @param executor single-threaded; the statement's futures complete on it
 * @param literalZone the session's zone at Parse, in which PostgreSQL reads a statement's literals
 * @param hasUncommittedWrites whether its transaction has written, so that no view may be read
 * @param isPaged whether the result may lack rows until {@link Result#readRows} is called
 */
public record SqlRequest(
    Caller caller,
    ReadOptions options,
    Executor executor,
    StatementTimer timer,
    Settings settings,
    SessionZone literalZone,
    boolean hasUncommittedWrites,
    boolean isPaged) {
  /** Creates a request outside a session, which has the default settings. */
  public SqlRequest(Caller caller, ReadOptions options, Executor executor, StatementTimer timer) {
    this(caller, options, executor, timer, Settings.DEFAULT, SessionZone.UTC, false, false);
  }

  SqlRequest fixSnapshot(long snapshotId) {
    return new SqlRequest(
        caller,
        ViewReader.createOptions(snapshotId, false),
        executor,
        timer,
        settings,
        literalZone,
        hasUncommittedWrites,
        isPaged);
  }
}
