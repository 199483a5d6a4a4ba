package io.snaproll.ingest.source;

import java.io.IOException;
import java.sql.SQLException;

/**
 * The committed transactions after a position, each once and in commit order. One thread owns it.
 *
 * <p>A transaction without a change of a mapped table is delivered too, or a heartbeat in its
 * place, so that the position of an idle source advances and the server can release its log. The
 * lake commits such a position about every 5 s.
 */
public interface ChangeStream extends AutoCloseable {
  /**
   * How far the stream is behind the server.
   *
   * @param lagMillis the age of the oldest transaction not yet delivered, or an upper bound of it;
   *     about 0 if there is none
   * @param retainedLogBytes the log that the server keeps for this source, or 0 if it keeps none
   */
  record Lag(long lagMillis, long retainedLogBytes) {}

  /**
   * Passes the next transaction to {@code sink}, row by row, so it may exceed the heap. Returning
   * true marks its end. After an exception the rows of the unfinished transaction are discarded.
   *
   * @param timeoutMillis how long to wait for a transaction to begin; may be 0
   * @return false if none began, in which case nothing was passed
   */
  boolean readTransaction(ChangeSink sink, long timeoutMillis) throws IOException, SQLException;

  /**
   * Like {@link #readTransaction}, but returns false exactly when the stream has delivered all the
   * transactions that {@code snapshot} includes. A later one is left for the next call.
   *
   * @param snapshot of {@link SourceConnector#openTemporarySnapshot}; its tasks have not run yet
   */
  boolean readTransactionOf(SourceSnapshot snapshot, ChangeSink sink)
      throws IOException, SQLException;

  /**
   * Checks the catalog, and returns the position after the last delivered transaction. It is called
   * between transactions: before each commit of the lake, and about once a second while idle. It
   * throws if a change that the log does not show may precede that position.
   */
  String checkPosition() throws IOException, SQLException;

  /**
   * Tells the server that the lake has committed a result of {@link #checkPosition}. A stream must
   * still be able to open at that position, and prove continuity there.
   */
  void acknowledge(String position) throws IOException, SQLException;

  /** Is called between transactions, about once a second. */
  Lag measureLag() throws IOException, SQLException;

  @Override
  void close();
}
