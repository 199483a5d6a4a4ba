package io.snaproll.ingest.source;

import java.io.IOException;
import java.sql.SQLException;

/**
 * Reads the tables of one source from one kind of database. It is constructed from {@link
 * SourceSettings} without connecting, and is replaced after any exception or schema change.
 *
 * <p>A <em>position</em> is text of at most {@link #MAX_POSITION_LENGTH} characters that only the
 * connector interprets. It identifies the state after one committed transaction, and holds all that
 * another process needs to prove that the database still has that history and catalog. The lake
 * stores it with the rows, so it must contain no credential and no value of a row.
 *
 * <p>A {@link SourceStoppedException} stops the source, and a {@link CopyRequiredException} starts
 * a new generation. After any other exception the work is repeated from the committed position.
 *
 * <p>One thread at a time calls the methods, and none may block forever on a silent server. A
 * paused process may still run a connector after another has taken over. The lake refuses its rows,
 * so it only has to do no harm to a later generation.
 */
public interface SourceConnector extends AutoCloseable {
  int MAX_POSITION_LENGTH = 16_384;

  /**
   * Checks that the server's log shows every change of the mapped tables. It precedes each {@link
   * #openSnapshot}. The message of a refusal names the setting or the statement that corrects it.
   */
  void validate() throws IOException, SQLException;

  /**
   * Creates the resources that retain the log from now on, and opens a snapshot at that position.
   * The lake grants each generation once, in ascending order; a failed copy gets a new one.
   */
  SourceSnapshot openSnapshot(long generation) throws IOException, SQLException;

  /**
   * Opens a snapshot for {@code verify}, which leaves nothing on the server once it is closed or
   * the process dies. It includes every transaction that an open stream has delivered. Another
   * thread reads it while the stream goes on.
   */
  SourceSnapshot openTemporarySnapshot() throws IOException, SQLException;

  /**
   * Opens the stream of the transactions after {@code position}, evicting any other reader of the
   * generation. Continuity is proven before the stream delivers a row or returns a new position.
   *
   * @throws SourceStoppedException if the server lacks the history that led to {@code position}, or
   *     any change after it
   */
  ChangeStream openStream(long generation, String position) throws IOException, SQLException;

  /**
   * Drops the resources of all generations below {@code generation}, even if they are in use. With
   * {@link Long#MAX_VALUE} it also drops those that the generations share. Idempotent.
   */
  void dropResources(long generation) throws IOException, SQLException;

  /**
   * Closes all connections, those of snapshots and streams too, and keeps the server's resources.
   * Any thread may call it, to make blocked calls fail.
   */
  @Override
  void close();
}
