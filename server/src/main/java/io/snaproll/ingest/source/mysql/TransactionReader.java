package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.GtidTaggedEventData;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidTaggedEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import com.google.common.hash.Hashing;
import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Groups the events of a dump into transactions, and tracks the position after the last whole one.
 * An event that is not known to be harmless or decodable stops the source. One thread owns it.
 */
final class TransactionReader {
  /** Marks the row events of a server that applies foreign key actions in its SQL layer. */
  private static final int SQL_FOREIGN_KEYS_FLAG = 1 << 4;

  private static final int MAX_PREPARED_XID_COUNT = 256;
  private static final String XA_START = "XA START ";
  private static final String XA_COMMIT = "XA COMMIT ";
  private static final String XA_ROLLBACK = "XA ROLLBACK ";

  /**
   * The GTID event that begins a transaction.
   *
   * @param originalCommitMicros when it committed on the first server
   * @param localCommitMicros when it committed on this server
   */
  record Header(MySqlGtid gtid, long originalCommitMicros, long localCommitMicros) {}

  private final BinlogReader binlog;
  private final MappedTables tables;
  private final CharacterSets characterSets;
  private final DroppedPartitionPolicy partitionPolicy;
  private final TableMaps tableMaps;
  private final GtidSet gtids;
  private final SequencedSet<String> preparedXids;
  private final MySqlPosition start;
  private boolean hasCascades;
  private @Nullable Header lastHeader;

  TransactionReader(
      BinlogReader binlog,
      MappedTables tables,
      CharacterSets characterSets,
      DroppedPartitionPolicy partitionPolicy,
      MySqlPosition start) {
    this.binlog = binlog;
    this.tables = tables;
    this.characterSets = characterSets;
    this.partitionPolicy = partitionPolicy;
    this.start = start;
    tableMaps = new TableMaps(tables, characterSets);
    gtids = new GtidSet(start.gtids());
    preparedXids = new LinkedHashSet<>(start.preparedXids());
    hasCascades = start.hasCascades();
  }

  GtidSet getGtids() {
    return gtids;
  }

  MySqlPosition getPosition() {
    return new MySqlPosition(
        gtids.toString(),
        lastHeader == null ? start.lastGtid() : lastHeader.gtid().toString(),
        lastHeader == null ? start.lastCommitMicros() : lastHeader.originalCommitMicros(),
        binlog.getFile().name().isEmpty() ? start.file() : binlog.getFile(),
        start.serverStartSeconds(),
        start.callsProcedures(),
        hasCascades,
        start.rebuildSensitiveTableIds(),
        List.copyOf(preparedXids));
  }

  /** Returns null if no transaction begins in time. */
  @Nullable Header pollHeader(long timeoutMillis) throws IOException {
    long deadlineNanos = System.nanoTime() + timeoutMillis * 1_000_000;
    while (binlog.awaitEvent((deadlineNanos - System.nanoTime()) / 1_000_000)) {
      int type = binlog.readEvent();
      if (type == BinlogReader.END_OF_LOG) {
        throw new IOException("MySQL ended the binlog dump");
      }
      Header header = parseHeader(type);
      if (header != null) {
        return header;
      }
    }
    return null;
  }

  /** Returns null at the end of a dump that does not wait for new transactions. */
  @Nullable Header readHeader() throws IOException {
    for (int type; (type = binlog.readEvent()) != BinlogReader.END_OF_LOG; ) {
      Header header = parseHeader(type);
      if (header != null) {
        return header;
      }
    }
    return null;
  }

  /** Passes the changes of the transaction that {@code header} began, and adds it to the set. */
  void readTransaction(Header header, ChangeSink sink) throws IOException {
    if (!gtids.add(header.gtid().toString())) {
      throw new SourceStoppedException(
          "the server has reused GTID %s, as after RESET BINARY LOGS AND GTIDS"
              .formatted(header.gtid()));
    }
    readEvents(header, sink);
  }

  /** Skips a transaction that the starting position includes. */
  void skipTransaction(Header header) throws IOException {
    readEvents(header, null);
  }

  private void readEvents(Header header, @Nullable ChangeSink sink) throws IOException {
    Transaction transaction = new Transaction(sink);
    try {
      while (!transaction.applyEvent(binlog.readEvent())) {
        // Each event is applied as it is read.
      }
    } catch (SourceStoppedException e) {
      throw new SourceStoppedException("transaction " + header.gtid() + ": " + e.getMessage(), e);
    }
    lastHeader = header;
    tableMaps.evictEntries();
  }

  /** Returns null for an event between transactions. */
  private @Nullable Header parseHeader(int type) throws IOException {
    ByteBuffer event = binlog.getBodyPrefix();
    return switch (type) {
      case BinlogReader.GTID -> {
        GtidEventData data = new GtidEventDataDeserializer().deserialize(wrapEvent(event));
        yield new Header(
            data.getMySqlGtid(),
            data.getOriginalCommitTimestamp(),
            data.getImmediateCommitTimestamp());
      }
      case BinlogReader.GTID_TAGGED -> {
        GtidTaggedEventData data =
            new GtidTaggedEventDataDeserializer().deserialize(wrapEvent(event));
        yield new Header(
            data.getMySqlGtid(),
            data.getOriginalCommitTimestamp(),
            data.getImmediateCommitTimestamp());
      }
      case BinlogReader.FORMAT_DESCRIPTION,
          BinlogReader.HEARTBEAT,
          BinlogReader.HEARTBEAT_V2,
          BinlogReader.PREVIOUS_GTIDS,
          BinlogReader.ROTATE,
          BinlogReader.STOP ->
          null;
      case BinlogReader.ANONYMOUS_GTID -> throw BinlogReader.createMissingGtidError();
      default -> throw createEventError(type);
    };
  }

  private static ByteArrayInputStream wrapEvent(ByteBuffer event) {
    return new ByteArrayInputStream(Buffers.readBytes(event, event.remaining()));
  }

  private static SourceStoppedException createEventError(int type) {
    return new SourceStoppedException(
        switch (type) {
          case BinlogReader.INCIDENT ->
              "the binlog has an incident, so it lacks changes; see the server's error log";
          default ->
              "the binlog has an unexpected event of type %d; every session needs binlog_format=ROW"
                  .formatted(type);
        });
  }

  private static String hashXid(String xid) {
    return Hashing.farmHashFingerprint64().hashString(xid, UTF_8).toString();
  }

  /** The events after one GTID: a single statement, or all from a BEGIN to its commit. */
  private final class Transaction {
    /** It is null if the transaction is skipped, in which case nothing in it stops the source. */
    private final @Nullable ChangeSink sink;

    private boolean hasBegun;
    private boolean mayChangeMappedTable;
    private String xidHash = "";

    Transaction(@Nullable ChangeSink sink) {
      this.sink = sink;
    }

    /** Returns whether the event ends the transaction. */
    boolean applyEvent(int type) throws IOException {
      switch (type) {
        case BinlogReader.TABLE_MAP -> tableMaps.addEvent(binlog.getBody());
        case BinlogReader.WRITE_ROWS,
            BinlogReader.UPDATE_ROWS,
            BinlogReader.DELETE_ROWS,
            BinlogReader.PARTIAL_UPDATE_ROWS ->
            applyRows(type);
        case BinlogReader.QUERY -> {
          ByteBuffer event = sink == null ? binlog.getBodyPrefix() : binlog.getBody();
          return applyQuery(QueryEvent.parseEvent(event));
        }
        case BinlogReader.XID -> {
          return true;
        }
        case BinlogReader.XA_PREPARE -> {
          boolean isOnePhase = binlog.getBody().get() != 0;
          if (!isOnePhase) {
            prepareTransaction();
          }
          return true;
        }
        case BinlogReader.HEARTBEAT,
            BinlogReader.HEARTBEAT_V2,
            BinlogReader.IGNORABLE,
            BinlogReader.INTVAR,
            BinlogReader.RAND,
            BinlogReader.ROWS_QUERY,
            BinlogReader.USER_VAR,
            BinlogReader.VIEW_CHANGE -> {}
        case BinlogReader.END_OF_LOG, BinlogReader.GTID, BinlogReader.ROTATE ->
            throw new IOException("the binlog dump ended within a transaction");
        default -> {
          if (sink != null) {
            throw createEventError(type);
          }
          mayChangeMappedTable = true;
          return !hasBegun && type == BinlogReader.INCIDENT;
        }
      }
      return false;
    }

    private void applyRows(int type) throws IOException {
      ByteBuffer event = binlog.getBodyPrefix();
      TableMaps.Entry entry = tableMaps.getEntry(event);
      boolean logsCascades = (event.getShort() & SQL_FOREIGN_KEYS_FLAG) != 0;
      mayChangeMappedTable |= entry.isMapped();
      if (sink == null) {
        return;
      }
      if (hasCascades && !logsCascades && type != BinlogReader.WRITE_ROWS) {
        throw new SourceStoppedException(
            "a foreign key cascades into a mapped table, and " + Catalog.CASCADE_REMEDY);
      }
      TableMap tableMap = entry.findTableMap();
      if (tableMap != null) {
        tableMap.decodeRows(type, binlog.getBody(), hasCascades, sink);
      }
    }

    /** The server writes the statements that control a transaction itself, in one spelling. */
    private boolean applyQuery(QueryEvent query) throws IOException {
      String sql = query.bytes();
      if (sql.equals("BEGIN") || sql.startsWith(XA_START)) {
        hasBegun = true;
        xidHash = sql.equals("BEGIN") ? "" : hashXid(sql.substring(XA_START.length()));
      } else if (sql.equals("COMMIT")) {
        return true;
      } else if (sql.startsWith("ROLLBACK")) {
        // The server removes undone row events, unless the transaction also logged a statement.
        requireNoMappedChange(
            "the binlog has rows of a mapped table before a ROLLBACK; every session needs"
                + " binlog_format=ROW");
        return sql.equals("ROLLBACK");
      } else if (sql.startsWith(XA_ROLLBACK)) {
        preparedXids.remove(hashXid(sql.substring(XA_ROLLBACK.length())));
      } else if (sql.startsWith(XA_COMMIT)) {
        if (!preparedXids.remove(hashXid(sql.substring(XA_COMMIT.length()))) && sink != null) {
          throw new CopyRequiredException("an XA transaction from before the copy has committed");
        }
      } else if (sql.startsWith("SAVEPOINT ") || sql.startsWith("XA END ")) {
        return false;
      } else if (sink == null) {
        mayChangeMappedTable = true;
      } else {
        applyStatement(query);
      }
      return !hasBegun;
    }

    private void applyStatement(QueryEvent query) throws IOException {
      checkStatement(query.database(), query.tokenize(characterSets));
      try {
        for (Tokens statement :
            query.listAlternativeTokens(characterSets, tables.hasOnlyAsciiNames())) {
          checkStatement(query.database(), statement);
        }
      } catch (SourceStoppedException e) {
        throw new CopyRequiredException(
            "if a statement was prepared under another sql_mode or character set, "
                + e.getMessage());
      }
    }

    private void checkStatement(String database, Tokens statement) {
      StatementCheck check =
          new StatementCheck(
              tables, partitionPolicy, start.rebuildSensitiveTableIds(), database, statement);
      StoredPrograms.checkDefinition(statement, start.callsProcedures());
      check.checkStatement();
      hasCascades |= check.addsCascade();
    }

    private void prepareTransaction() {
      requireNoMappedChange(
          "XA PREPARE logged rows of a mapped table that may never commit; write mapped tables"
              + " without XA, or with XA COMMIT ... ONE PHASE");
      if (!mayChangeMappedTable) {
        preparedXids.addLast(xidHash);
        if (preparedXids.size() > MAX_PREPARED_XID_COUNT) {
          preparedXids.removeFirst();
        }
      }
    }

    private void requireNoMappedChange(String message) {
      if (mayChangeMappedTable && sink != null) {
        throw new SourceStoppedException(message);
      }
    }
  }
}
