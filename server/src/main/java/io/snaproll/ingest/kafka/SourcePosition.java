package io.snaproll.ingest.kafka;

import io.snaproll.schema.ValueText;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The position of a change in its database's log. The field names are part of the lake format.
 *
 * @param segment the LSN of the commit before the change's transaction, 0 if that is unknown, or
 *     {@link #NO_SEQUENCE}; for MySQL, the binlog file's number
 * @param offset the change's LSN, or its event's offset in the binlog file
 * @param step twice the row's index in its binlog event, plus 1 unless it is a delete: a change of
 *     the record key is a delete and then a create of one row
 * @param transaction the transaction's id or GTID, or empty
 * @param timeMicros the source's time of the change, or 0
 */
record SourcePosition(
    Database database, long segment, long offset, long step, String transaction, long timeMicros) {
  enum Database {
    POSTGRESQL,
    MYSQL
  }

  static final long NO_SEQUENCE = -1;

  private static final Comparator<SourcePosition> LOG_ORDER =
      Comparator.comparingLong(SourcePosition::segment)
          .thenComparingLong(SourcePosition::offset)
          .thenComparingLong(SourcePosition::step);
  private static final int BINLOG_OFFSET_BITS = 40;

  /** No WAL record of a change or a commit is shorter. */
  private static final int MIN_WAL_RECORD_BYTES = 32;

  private static final long FINE_VERSIONS_PER_BYTE = 1 << 13;

  /** The WAL before a commit record whose changes fit into that record's fine versions: 4 MiB. */
  private static final long MAX_FINE_DISTANCE_BYTES =
      (MIN_WAL_RECORD_BYTES * FINE_VERSIONS_PER_BYTE / 2 - 1) * MIN_WAL_RECORD_BYTES;

  /** Returns null if {@code source} has no position, as in PostgreSQL's incremental snapshot. */
  static @Nullable SourcePosition find(JsonNode source, boolean deleted) {
    long step = 2L * source.path("row").intValue(0) + (deleted ? 0 : 1);
    long timeMicros = readTimeMicros(source);
    if (source.hasNonNull("lsn")) {
      return new SourcePosition(
          Database.POSTGRESQL,
          parsePreviousCommit(source.path("sequence").stringValue("")),
          source.path("lsn").longValue(),
          step,
          source.hasNonNull("txId") ? Long.toString(source.path("txId").longValue()) : "",
          timeMicros);
    }
    String file = source.path("file").stringValue("");
    if (file.isEmpty() || !source.hasNonNull("pos")) {
      return null;
    }
    return new SourcePosition(
        Database.MYSQL,
        parseNumber("file", file, file.lastIndexOf('.') + 1, file.length()),
        source.path("pos").longValue(),
        step,
        source.path("gtid").stringValue(""),
        timeMicros);
  }

  /**
   * Like {@link #find}, for a read. An incremental one has the position that its run's stream has
   * reached, for PostgreSQL the last commit, and the connector's time.
   */
  static @Nullable SourcePosition findForRead(JsonNode source) {
    SourcePosition position = find(source, false);
    long commitLsn = parsePreviousCommit(source.path("sequence").stringValue(""));
    return position != null || commitLsn <= 0
        ? position
        : new SourcePosition(
            Database.POSTGRESQL, commitLsn, commitLsn, 1, "", readTimeMicros(source));
  }

  private static long readTimeMicros(JsonNode source) {
    return source.path("ts_us").longValue(source.path("ts_ms").longValue(0) * 1000);
  }

  /** {@code sequence} is {@code ["previous commit","lsn"]}, whose first element may be null. */
  private static long parsePreviousCommit(String sequence) {
    if (sequence.isEmpty()) {
      return NO_SEQUENCE;
    }
    return sequence.startsWith("[\"")
        ? parseNumber("sequence", sequence, 2, Math.max(2, sequence.indexOf('"', 2)))
        : 0;
  }

  private static long parseNumber(String field, String text, int start, int end) {
    try {
      return Long.parseLong(text, start, end, 10);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "source.%s %s is not a position".formatted(field, ValueText.quote(text)), e);
    }
  }

  boolean isBefore(SourcePosition other) {
    return LOG_ORDER.compare(this, other) < 0;
  }

  boolean hasGtid() {
    return database == Database.MYSQL && !transaction.isEmpty();
  }

  /** Returns the GTID without its number, which MySQL separates by ':' and MariaDB by '-'. */
  String parseGtidOrigin() {
    return transaction.substring(
        0, Math.max(transaction.lastIndexOf(':'), transaction.lastIndexOf('-')) + 1);
  }

  /** Returns whether the position shows the order of commits on every server. */
  boolean hasCommitOrder() {
    return database == Database.MYSQL ? hasGtid() : segment != NO_SEQUENCE;
  }

  /** Without GTIDs, only the rows of one binlog event are known to share a transaction. */
  boolean sharesTransaction(SourcePosition other) {
    return transaction.equals(other.transaction)
        && (!transaction.isEmpty()
            || (segment == other.segment
                && (database == Database.POSTGRESQL || offset == other.offset)));
  }

  /** Returns the LSN, or the binlog file's number and the event's offset as one number. */
  long computeEventOffset() {
    return database == Database.POSTGRESQL ? offset : computeVersion() - step / 2;
  }

  /** Returns a text that a repeat of a statement's only event has too, from any server. */
  String formatEventId() {
    return "%s/%d/%d".formatted(transaction, hasGtid() ? 0 : computeEventOffset(), timeMicros);
  }

  /** Returns the transaction's id or the GTID's number, or 0. */
  long parseTransactionNumber() {
    return transaction.isEmpty()
        ? 0
        : parseNumber("gtid", transaction, parseGtidOrigin().length(), transaction.length());
  }

  /**
   * Returns a number that never decreases in commit order. A change's LSN alone does, because
   * transactions interleave in the WAL. A binlog event has at least one byte for each of its rows.
   */
  long computeVersion() {
    return database == Database.POSTGRESQL
        ? Math.max(segment, offset)
        : Math.addExact(Math.multiplyExact(segment, 1L << BINLOG_OFFSET_BITS), offset + step / 2);
  }

  /** Returns a larger number, which also increases within a transaction if it is distinct. */
  long computeFineVersion() {
    if (database == Database.MYSQL) {
      return Math.multiplyExact(computeVersion(), 2) + step % 2;
    }
    long distanceBytes = Math.clamp(segment - offset, 0, MAX_FINE_DISTANCE_BYTES);
    return Math.multiplyExact(computeVersion(), FINE_VERSIONS_PER_BYTE)
        - 2 * (distanceBytes / MIN_WAL_RECORD_BYTES)
        + step;
  }

  /**
   * Returns the lowest fine version of the binlog event or PostgreSQL transaction; 0 if unknown.
   */
  long computeFirstFineVersion() {
    if (database == Database.MYSQL) {
      return Math.multiplyExact(computeEventOffset(), 2);
    }
    return segment > 0
        ? new SourcePosition(database, segment, 0, 0, transaction, timeMicros).computeFineVersion()
        : 0;
  }

  /** Returns a fine version between the transactions before and after an initial snapshot. */
  long computeSnapshotFineVersion() {
    long snapshotSegment = database == Database.POSTGRESQL ? offset : segment;
    return new SourcePosition(database, snapshotSegment, offset, step, transaction, timeMicros)
            .computeFirstFineVersion()
        - 1;
  }

  boolean hasDistinctFineVersion() {
    return database == Database.MYSQL || segment - offset <= MAX_FINE_DISTANCE_BYTES;
  }

  @Override
  public String toString() {
    return database == Database.POSTGRESQL
        ? "lsn " + offset
        : "pos %d of binlog file %d".formatted(offset, segment);
  }
}
