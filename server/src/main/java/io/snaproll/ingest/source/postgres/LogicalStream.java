package io.snaproll.ingest.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.snaproll.ingest.source.ChangeSink;
import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.SourceSnapshot;
import io.snaproll.ingest.source.postgres.Position.Commit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a slot, in pgoutput's protocol version 1. The server sends one only after its
 * commit, and keeps it on its own disk until then.
 *
 * <p>The slot is acknowledged only up to the start of the lake's last commit record, so that
 * transaction arrives again, first, after each connect. If it does, the server has the history that
 * led to it. After a copy the slot itself is the proof, since it did not exist before.
 *
 * <p>The log has no transaction to stand on while the mapped tables are idle, so the stream then
 * writes a heartbeat: a transaction with only a logical message.
 */
final class LogicalStream implements ChangeStream {
  private static final long HEARTBEAT_INTERVAL_NANOS = SECONDS.toNanos(5);

  private enum State {
    /** The next transaction must be that of the start position. */
    UNPROVEN,
    /** Nothing has been delivered yet. */
    PROVEN,
    ADVANCED
  }

  private final Session session;
  private final String slotName;
  private final int readerProcessId;
  private final WalReceiver receiver;
  private final CatalogMonitor monitor;
  private final Position startPosition;

  /** The last Relation message of each OID, and the decoder that was built from it. */
  private final Map<Integer, ByteBuffer> relationMessages = new HashMap<>();

  private final Map<Integer, RelationDecoder> decoders = new HashMap<>();
  private State state;
  private @Nullable PartitionCopy partitionCopy;
  private Commit lastCommit;

  /** The transaction whose Begin message was the last one read. */
  private @Nullable Commit nextCommit;

  /** Every commit before this LSN has been delivered. */
  private long deliveredLsn;

  /** Every commit before this time of the server has been delivered. */
  private long deliveredMicros;

  private Slot lastSlot;
  private long activityNanos = System.nanoTime();

  /** Takes over the session, the receiver and the copy. */
  LogicalStream(
      Session session,
      String slotName,
      Slot slot,
      WalReceiver receiver,
      CatalogMonitor monitor,
      Position startPosition,
      @Nullable PartitionCopy partitionCopy)
      throws SQLException {
    this.session = session;
    this.slotName = slotName;
    this.receiver = receiver;
    this.monitor = monitor;
    this.startPosition = startPosition;
    this.partitionCopy = partitionCopy;
    readerProcessId = slot.readerProcessId();
    lastSlot = slot;
    lastCommit = startPosition.commit();
    state = lastCommit.isCopy() ? State.PROVEN : State.UNPROVEN;
    deliveredMicros = lastCommit.isCopy() ? slot.clockMicros() : lastCommit.timeMicros();
    // It is also the first transaction of a server that lacks the expected one, and any later.
    writeHeartbeat(partitionCopy == null ? "" : partitionCopy.getMarker());
  }

  @Override
  public boolean readTransaction(ChangeSink sink, long timeoutMillis)
      throws IOException, SQLException {
    if (peekTransaction(sink, timeoutMillis) == null) {
      return false;
    }
    readChanges(sink);
    while (partitionCopy != null) {
      waitForTransaction(sink);
      readChanges(sink);
    }
    state = State.ADVANCED;
    return true;
  }

  @Override
  public boolean readTransactionOf(SourceSnapshot snapshot, ChangeSink sink)
      throws IOException, SQLException {
    if (peekTransaction(sink, 0) == null) {
      writeHeartbeat("");
    }
    return waitForTransaction(sink).lsn() < ((ExportedSnapshot) snapshot).getLsn()
        && readTransaction(sink, 0);
  }

  private Commit waitForTransaction(ChangeSink sink) throws IOException, SQLException {
    while (true) {
      Commit commit = peekTransaction(sink, SECONDS.toMillis(1));
      if (commit != null) {
        return commit;
      }
    }
  }

  /** Reads up to the Begin message of the next new transaction; null if there is none yet. */
  private @Nullable Commit peekTransaction(ChangeSink sink, long timeoutMillis)
      throws IOException, SQLException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    while (nextCommit == null) {
      ByteBuffer message =
          receiver.pollMessage(NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
      if (message == null) {
        if (System.nanoTime() - activityNanos > HEARTBEAT_INTERVAL_NANOS) {
          writeHeartbeat("");
        }
        return null;
      }
      if (message.get(0) == WalReceiver.KEEPALIVE) {
        deliveredLsn = Math.max(deliveredLsn, message.getLong(1));
      } else if (message.position(WalReceiver.DATA_HEADER_BYTES).get() == 'B') {
        long lsn = message.getLong();
        long timeMicros = message.getLong();
        Commit commit = new Commit(lsn, message.getInt(), timeMicros);
        nextCommit = commit;
        if (state == State.UNPROVEN) {
          if (!commit.equals(lastCommit)) {
            throw Slot.createHistoryError(lastCommit, "its log has another, " + commit);
          }
          readChanges(sink);
          state = State.PROVEN;
        }
      }
    }
    return nextCommit;
  }

  /** Reads the rest of {@link #nextCommit}. The rows of the repeated transaction are skipped. */
  private void readChanges(ChangeSink sink) throws IOException, SQLException {
    Commit commit = requireNonNull(nextCommit);
    monitor.addTransaction(commit);
    while (true) {
      ByteBuffer message = receiver.pollMessage(Long.MAX_VALUE);
      if (message == null || message.get(0) == WalReceiver.KEEPALIVE) {
        continue;
      }
      byte type = message.position(WalReceiver.DATA_HEADER_BYTES).get();
      switch (type) {
        case 'I', 'U', 'D' -> {
          int oid = message.getInt();
          if (prepareChange(oid, commit, sink)) {
            findDecoder(oid).decodeChange(type, message, sink);
          }
        }
        case 'T' -> readTruncate(message, commit, sink);
        case 'R' -> readRelation(message);
        case 'M' -> readLogicalMessage(message, sink);
        case 'O', 'Y' -> {
          // The origin and the names of types are not needed.
        }
        case 'C' -> {
          deliveredLsn =
              Math.max(deliveredLsn, message.getLong(message.position() + 1 + Long.BYTES));
          deliveredMicros = Math.max(deliveredMicros, commit.timeMicros());
          activityNanos = System.nanoTime();
          lastCommit = commit;
          nextCommit = null;
          return;
        }
        default -> throw new IOException("unknown pgoutput message of type " + (char) type);
      }
    }
  }

  private boolean prepareChange(int oid, Commit commit, ChangeSink sink)
      throws IOException, SQLException {
    return state != State.UNPROVEN
        && (partitionCopy == null
            || partitionCopy.prepareChange(oid, commit.transactionId(), sink));
  }

  private void readTruncate(ByteBuffer message, Commit commit, ChangeSink sink)
      throws IOException, SQLException {
    int relationCount = message.getInt();
    message.get();
    for (int i = 0; i < relationCount; i++) {
      int oid = message.getInt();
      if (prepareChange(oid, commit, sink)) {
        throw findDecoder(oid).createTruncateError();
      }
    }
  }

  private void readRelation(ByteBuffer message) {
    int oid = message.getInt();
    relationMessages.put(oid, message);
    // An equal message can describe other columns.
    decoders.remove(oid);
  }

  private void readLogicalMessage(ByteBuffer message, ChangeSink sink)
      throws IOException, SQLException {
    message.position(message.position() + 1 + Long.BYTES);
    String prefix = RelationDecoder.readString(message);
    message.position(message.position() + Integer.BYTES);
    if (prefix.equals(AttachTrigger.MESSAGE_PREFIX)) {
      if (state != State.UNPROVEN) {
        monitor.addAttachment(UTF_8.decode(message).toString());
      }
    } else if (partitionCopy != null && partitionCopy.isMarker(message)) {
      partitionCopy.copyRemainingLeaves(sink);
      partitionCopy.close();
      partitionCopy = null;
    }
  }

  private RelationDecoder findDecoder(int oid) throws IOException, SQLException {
    RelationDecoder decoder = decoders.get(oid);
    if (decoder == null) {
      ByteBuffer message = relationMessages.get(oid);
      if (message == null) {
        throw new IOException("no Relation message for OID " + Integer.toUnsignedString(oid));
      }
      Catalog.Table table = monitor.findTable(oid);
      decoder = new RelationDecoder(table, message.duplicate(), monitor::addLabel);
      if (!decoder.checkColumnOrder(session, oid, slotName)) {
        monitor.addAmbiguousTable(table);
      }
      if (!decoder.checkColumnTypes(session)) {
        // The catalog may show a cause to stop, which takes precedence.
        monitor.checkPosition(lastCommit);
        throw TableDigest.createNumberTypeError(table);
      }
      decoders.put(oid, decoder);
    }
    return decoder;
  }

  private void writeHeartbeat(String content) throws SQLException {
    session.queryRow("SELECT pg_logical_emit_message(true, 'snaproll', ?::text)", content);
    activityNanos = System.nanoTime();
  }

  @Override
  public String checkPosition() throws IOException, SQLException {
    Position position = monitor.checkPosition(lastCommit);
    // The digest must not have a new partition before the lake has its rows.
    return (state == State.ADVANCED ? position : startPosition).format();
  }

  @Override
  public void acknowledge(String position) throws IOException {
    receiver.acknowledge(Position.parse(position).commit().lsn());
  }

  @Override
  public Lag measureLag() throws IOException, SQLException {
    Slot slot = Slot.fetchSlot(session, slotName, lastCommit);
    if (slot.readerProcessId() != readerProcessId) {
      throw new IOException("the server has ended the replication connection");
    }
    for (Slot sample : new Slot[] {lastSlot, slot}) {
      if (deliveredLsn >= sample.flushLsn()) {
        deliveredMicros = Math.max(deliveredMicros, sample.clockMicros());
      }
    }
    lastSlot = slot;
    return new Lag(
        MICROSECONDS.toMillis(Math.max(0, slot.clockMicros() - deliveredMicros)),
        slot.retainedBytes());
  }

  @Override
  public void close() {
    receiver.close();
    session.close();
    if (partitionCopy != null) {
      partitionCopy.close();
    }
  }
}
