package io.snaproll.api.postgres;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.snaproll.access.Caller;
import io.snaproll.access.RequestOwners;
import io.snaproll.api.postgres.NamedObjects.Statement;
import io.snaproll.sql.EncodedRows;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.Result;
import io.snaproll.sql.Session;
import io.snaproll.sql.SqlMemory;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The simple and the extended query protocol of one session. A message that must wait, or whose
 * rows exceed a chunk, leaves a continuation, which runs before the next message. Owned by the
 * connection's event loop.
 */
final class CommandProcessor {
  private final PostgresContext settings;
  private final MessageWriter writer = MessageWriter.getForCurrentThread();
  private final NamedObjects objects;
  private final Session session;
  private @Nullable Runnable continuation;
  private @Nullable CompletableFuture<?> awaited;

  /** The size of what the continuation keeps of its message. */
  private long messageSizeBytes;

  private boolean isSimpleQuery;
  private boolean skipsUntilSync;
  private long reportedSnapshotId = -1;

  CommandProcessor(PostgresContext settings, Caller caller, String owner) {
    this.settings = settings;
    objects =
        new NamedObjects(
            settings.sql().createContext(RequestOwners.selectQueryPool(caller), owner));
    session = new Session(settings.sql(), caller, owner, settings.eventLoop(), objects);
  }

  /** Returns the size of the prepared statements, and of a message that is being processed. */
  long getObjectByteCount() {
    return objects.getStatementSizeBytes() + (isBusy() ? messageSizeBytes : 0);
  }

  Session session() {
    return session;
  }

  /** Returns whether {@link #resume} must be called before the next message. */
  boolean isBusy() {
    return continuation != null;
  }

  /** Returns what must complete before {@link #resume} is called, or null. */
  @Nullable CompletableFuture<?> findAwaited() {
    return awaited == null || awaited.isDone() ? null : awaited;
  }

  void resume() {
    Runnable next = requireNonNull(continuation);
    continuation = null;
    awaited = null;
    try {
      next.run();
    } catch (RuntimeException e) {
      reportError(SqlException.from(e));
    }
  }

  /** Throws only what ends the connection. */
  void handleMessage(char type, MessageReader message) {
    if ("QPBDECHS".indexOf(type) < 0) {
      throw MessageReader.createError("message type " + (int) type + " is not supported");
    }
    if (skipsUntilSync && type != 'S') {
      return;
    }
    isSimpleQuery = type == 'Q';
    messageSizeBytes = 0;
    try {
      switch (type) {
        case 'Q' -> startSimpleQuery(message.readString());
        case 'P' -> parse(message);
        case 'B' -> bind(message);
        case 'D' -> describe(message.readByte(), message.readString());
        case 'E' -> execute(objects.getPortal(message.readString()), message.readInt());
        case 'C' -> close(message.readByte(), message.readString());
        case 'S' -> finishCycle();
        default -> {} // Flush: every turn ends with one.
      }
    } catch (RuntimeException e) {
      reportError(SqlException.from(e));
    }
  }

  private void reportError(SqlException error) {
    settings.refusalRecorder().accept(error.state().errorCode());
    writer.writeError(error, false);
    session.failTransaction();
    skipsUntilSync = true;
    if (isSimpleQuery) {
      finishCycle();
    }
  }

  private void finishCycle() {
    skipsUntilSync = false;
    session.endImplicitTransaction();
    session.reportChangedParameters(writer::writeParameterStatus);
    writer.writeReadyForQuery(session.status());
  }

  private <T> void await(CompletableFuture<T> future, Consumer<T> action) {
    if (future.isDone()) {
      action.accept(future.join());
    } else {
      awaited = future;
      continuation = () -> action.accept(future.join());
    }
  }

  private void startSimpleQuery(String text) {
    // The statements repeat the text.
    messageSizeBytes = 2L * Character.BYTES * text.length();
    await(
        session.prepare(text, List.of()).thenApply(this::bindIfSingle),
        statements -> {
          if (statements.isEmpty()) {
            writer.begin('I').end();
          }
          runSimpleQuery(statements, 0);
        });
  }

  /** A plan is reserved as soon as it exists, since a slow client can delay the continuation. */
  private List<Prepared> bindIfSingle(List<Prepared> statements) {
    if (statements.size() == 1) {
      Prepared statement = statements.getFirst();
      if (!statement.parameterTypes().isEmpty()) {
        throw SqlState.SYNTAX_ERROR.createError("a parameter needs the extended query protocol");
      }
      objects.addPortal(
          "",
          0,
          statement.getSizeBytes(),
          () ->
              new Portal(
                  statement,
                  List.of(),
                  new boolean[statement.columns().size()],
                  session.getZone(),
                  session.getZone()));
    }
    return statements;
  }

  private void runSimpleQuery(List<Prepared> statements, int index) {
    if (index == statements.size()) {
      objects.closePortal("");
      finishCycle();
      return;
    }
    Runnable next = () -> continuation = () -> runSimpleQuery(statements, index + 1);
    String text = statements.get(index).findDeferredText();
    if (text == null) {
      runUnnamedPortal(statements.get(index), next);
    } else {
      await(
          session.prepare(text, List.of()).thenApply(this::bindIfSingle),
          prepared -> runUnnamedPortal(prepared.getFirst(), next));
    }
  }

  private void runUnnamedPortal(Prepared statement, Runnable next) {
    Portal portal = requireNonNull(objects.getPortal(""));
    run(
        portal,
        result -> {
          if (!statement.columns().isEmpty()) {
            portal.describe(writer);
          }
          sendRows(portal, result, 0, 0, next);
        });
  }

  private void parse(MessageReader message) {
    int byteCount = message.getRemainingByteCount();
    String name = message.readString();
    String text = message.readString();
    List<ParameterType> types = new ArrayList<>();
    for (int count = message.readUnsignedShort(); count > 0; count--) {
      types.add(ParameterType.ofOid(message.readInt()));
    }
    message.expectEnd();
    if (name.isEmpty()) {
      objects.closeStatement(name);
    }
    messageSizeBytes = SqlMemory.estimateDescriptionBytes(byteCount, 0, types.size());
    await(
        session
            .prepare(text, types)
            .thenAccept(
                statements -> {
                  if (statements.size() > 1) {
                    throw SqlState.SYNTAX_ERROR.createError(
                        "a prepared statement cannot have several commands");
                  }
                  Prepared prepared = statements.isEmpty() ? null : statements.getFirst();
                  objects.addStatement(
                      name, Statement.create(text, types, session.getZone(), prepared, byteCount));
                }),
        _ -> writer.begin('1').end());
  }

  private void bind(MessageReader message) {
    int byteCount = message.getRemainingByteCount();
    String portalName = message.readString();
    String statementName = message.readString();
    Statement statement = objects.getStatement(statementName);
    Prepared prepared = statement.prepared() == null ? null : statement.prepared().get();
    if (statement.prepared() == null
        || (prepared != null && settings.sql().isCurrent(prepared, session.getReadOptions()))) {
      addPortal(portalName, statement, prepared, message, byteCount);
      writer.begin('2').end();
      return;
    }
    messageSizeBytes = 2L * byteCount;
    MessageReader copy =
        new MessageReader(
            Unpooled.wrappedBuffer(message.readBytes(message.getRemainingByteCount())));
    await(
        refresh(statementName, statement)
            .thenAccept(current -> addPortal(portalName, statement, current, copy, byteCount)),
        _ -> writer.begin('2').end());
  }

  /** Reads the rest of a Bind message of {@code byteCount} bytes. */
  private void addPortal(
      String name,
      Statement statement,
      @Nullable Prepared prepared,
      MessageReader message,
      int byteCount) {
    objects.addPortal(
        name,
        byteCount + statement.byteCount(),
        SqlMemory.estimateDecodedBytes(byteCount)
            + (prepared == null ? 0 : prepared.getSizeBytes()),
        () -> {
          List<@Nullable Object> parameters = readParameters(message, statement.parameterTypes());
          boolean[] isBinary = expandFormats(message.readFormats(), statement.columns().size());
          message.expectEnd();
          return prepared == null
              ? null
              : new Portal(prepared, parameters, isBinary, statement.zone(), session.getZone());
        });
  }

  /** Plans a statement again after the schema has changed, or the cache has dropped its plan. */
  private CompletableFuture<Prepared> refresh(String name, Statement statement) {
    return session
        .prepare(statement.text(), statement.declaredTypes())
        .thenApply(
            statements -> {
              Prepared current = statements.getFirst();
              if (!current.columns().equals(statement.columns())
                  || !current.parameterTypes().equals(statement.parameterTypes())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.createError(
                    "the statement's view has other columns now; prepare it again");
              }
              objects.closeStatement(name);
              objects.addStatement(name, statement.withPlan(current));
              return current;
            });
  }

  private List<@Nullable Object> readParameters(MessageReader message, List<ParameterType> types) {
    boolean[] isBinary = expandFormats(message.readFormats(), types.size());
    int count = message.readUnsignedShort();
    if (count != types.size()) {
      throw MessageReader.createError(
          "Bind has %d parameters, and the statement %d".formatted(count, types.size()));
    }
    List<@Nullable Object> parameters = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      parameters.add(
          ParameterDecoder.readField(types.get(i), isBinary[i], session.getZone(), message));
    }
    return parameters;
  }

  /** No format means text, and one applies to every value. */
  private static boolean[] expandFormats(boolean[] isBinary, int valueCount) {
    if (isBinary.length == valueCount) {
      return isBinary;
    }
    if (isBinary.length > 1) {
      throw MessageReader.createError(
          "Bind has %d formats for %d values".formatted(isBinary.length, valueCount));
    }
    boolean[] expanded = new boolean[valueCount];
    Arrays.fill(expanded, isBinary.length == 1 && isBinary[0]);
    return expanded;
  }

  private void describe(int kind, String name) {
    if (isPortal(kind)) {
      Portal portal = objects.getPortal(name);
      if (portal == null) {
        writer.begin('n').end();
      } else {
        portal.describe(writer);
      }
      return;
    }
    Statement statement = objects.getStatement(name);
    List<ParameterType> types = statement.parameterTypes();
    writer.begin('t').writeShort(types.size());
    types.forEach(type -> writer.writeInt(type.oid()));
    writer.end();
    Portal.describe(statement.columns(), new boolean[statement.columns().size()], writer);
  }

  private void close(int kind, String name) {
    if (isPortal(kind)) {
      objects.closePortal(name);
    } else {
      objects.closeStatement(name);
    }
    writer.begin('3').end();
  }

  private static boolean isPortal(int kind) {
    if (kind != 'P' && kind != 'S') {
      throw MessageReader.createError("object kind " + kind + " is neither P nor S");
    }
    return kind == 'P';
  }

  private void execute(@Nullable Portal portal, int maxRowCount) {
    if (portal == null) {
      writer.begin('I').end();
    } else {
      run(portal, result -> sendRows(portal, result, portal.nextRow(), maxRowCount, () -> {}));
    }
  }

  private void run(Portal portal, Consumer<Result> action) {
    boolean isQuery = portal.isPendingSelect();
    if (isQuery && settings.isOverloaded().getAsBoolean()) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError(
          "this node receives more queries than it can answer");
    }
    long startNanos = System.nanoTime();
    await(
        portal.execute(session),
        result -> {
          if (isQuery) {
            settings.answerRecorder().accept(System.nanoTime() - startNanos);
          }
          if (reportedSnapshotId != session.lastSnapshotId()) {
            reportedSnapshotId = session.lastSnapshotId();
            writer.writeParameterStatus(Session.SNAPSHOT_ID, Long.toString(reportedSnapshotId));
          }
          if (isQuery && portal.isCopy()) {
            portal.startCopy((EncodedRows) result.rows(), writer);
          }
          action.accept(result);
        });
  }

  /** Sends the rows from {@code startRow} on, or {@code maxRowCount} of them if it is positive. */
  private void sendRows(
      Portal portal, Result result, int startRow, int maxRowCount, Runnable next) {
    int rowCount = result.rows().rowCount();
    int endRow =
        maxRowCount > 0 && !portal.isCopy() && maxRowCount < rowCount - startRow
            ? startRow + maxRowCount
            : rowCount;
    portal.writeRows(result.rows(), endRow, writer);
    if (portal.nextRow() < endRow) {
      continuation = () -> sendRows(portal, result, startRow, maxRowCount, next);
    } else if (endRow < rowCount) {
      writer.begin('s').end();
    } else if (portal.isCopy()) {
      writer.begin('c').end();
      writer.begin('C').writeString(((EncodedRows) result.rows()).getCommandTag()).end();
      next.run();
    } else {
      boolean counts = result.command().equals("SELECT");
      writer
          .begin('C')
          .writeString(counts ? "SELECT " + (endRow - startRow) : result.command())
          .end();
      next.run();
    }
  }
}
