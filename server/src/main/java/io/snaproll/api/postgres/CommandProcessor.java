package io.snaproll.api.postgres;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.access.Caller;
import io.snaproll.access.RequestOwners;
import io.snaproll.api.postgres.NamedObjects.Statement;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.CopyOptions;
import io.snaproll.sql.EncodedRows;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.Result;
import io.snaproll.sql.ResultColumn;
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
  /** The input of a COPY FROM STDIN so far, and the rest of its statement. */
  private record CopyInput(
      Prepared statement, ByteBuf bytes, RequestContext context, Consumer<Result> action) {}

  private static final int MAX_COPY_BYTES = 256 << 20;

  private final PostgresContext settings;
  private final MessageWriter writer = MessageWriter.getForCurrentThread();
  private final NamedObjects objects;
  private final Session session;
  private @Nullable Runnable continuation;
  private @Nullable CompletableFuture<?> awaited;

  /** The size of what the continuation keeps of its message. */
  private long messageSizeBytes;

  /** Is null unless a COPY FROM STDIN receives its input. */
  private @Nullable CopyInput copyInput;

  private boolean endsCycleOnError;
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
    if ("QPBDECHSdcf".indexOf(type) < 0) {
      throw MessageReader.createError("message type " + (int) type + " is not supported");
    }
    if (copyInput != null) {
      handleCopyMessage(copyInput, type, message);
      return;
    }
    // The rest of a COPY that has failed is dropped.
    if ((skipsUntilSync && type != 'S') || "dcf".indexOf(type) >= 0) {
      return;
    }
    endsCycleOnError = type == 'Q';
    messageSizeBytes = 0;
    try {
      switch (type) {
        case 'Q' -> startSimpleQuery(message.readString());
        case 'P' -> parse(message);
        case 'B' -> bind(message);
        case 'D' -> describe(message.readByte(), message.readString());
        case 'E' -> execute(objects.getPortal(message.readString()), message.readInt());
        case 'C' -> close(message.readByte(), message.readString());
        case 'S' -> synchronize();
        default -> {} // Flush: every turn ends with one.
      }
    } catch (RuntimeException e) {
      reportError(SqlException.from(e));
    }
  }

  void close() {
    discardCopyInput();
    session.close();
  }

  private void handleCopyMessage(CopyInput input, char type, MessageReader message) {
    try {
      switch (type) {
        case 'd' -> {
          if (message.getRemainingByteCount() > MAX_COPY_BYTES - input.bytes.readableBytes()) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                "COPY reads at most " + MAX_COPY_BYTES + " bytes; use snaproll load");
          }
          // The buffer is copied when it grows.
          input.context.reserve(2L * message.getRemainingByteCount());
          input.bytes.writeBytes(message.bytes());
        }
        case 'c' -> {
          copyInput = null;
          CopyOptions options = requireNonNull(input.statement.findCopyInOptions());
          await(
              session.copyRows(
                  input.statement,
                  encoder -> new CopyDecoder(input.bytes, options, encoder).decodeRows(),
                  input.context),
              input.action);
        }
        case 'f' ->
            throw SqlState.QUERY_CANCELED.createError(
                "COPY from stdin failed: " + message.readString());
        case 'H', 'S' -> {} // A client sends them before it knows that its statement is a COPY.
        default -> throw MessageReader.createError("message type " + type + " is inside a COPY");
      }
    } catch (RuntimeException e) {
      reportError(SqlException.from(e));
    }
  }

  private void discardCopyInput() {
    if (copyInput != null) {
      copyInput.context.close();
      copyInput = null;
    }
  }

  private void synchronize() {
    // No other Sync follows an error of the commit.
    endsCycleOnError = true;
    commitImplicitWrites(this::finishCycle);
  }

  private void commitImplicitWrites(Runnable next) {
    if (!session.hasImplicitWrites()) {
      next.run();
      return;
    }
    await(
        session.commitImplicitWrites(),
        warnings -> {
          reportOutcome(warnings);
          next.run();
        });
  }

  private void reportOutcome(List<String> warnings) {
    warnings.forEach(writer::writeWarning);
    if (reportedSnapshotId != session.lastSnapshotId()) {
      reportedSnapshotId = session.lastSnapshotId();
      writer.writeParameterStatus(Session.SNAPSHOT_ID, Long.toString(reportedSnapshotId));
    }
  }

  private void reportError(SqlException error) {
    discardCopyInput();
    settings.refusalRecorder().accept(error.state().errorCode());
    writer.writeError(error, false);
    session.failTransaction();
    skipsUntilSync = true;
    if (endsCycleOnError) {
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
      String cursorName = statement.findFetchedCursorName();
      List<ResultColumn> columns =
          cursorName == null ? statement.columns() : session.listCursorColumns(cursorName);
      boolean[] isBinary = new boolean[columns.size()];
      Arrays.fill(isBinary, cursorName != null && session.isBinaryCursor(cursorName));
      objects.addPortal(
          "",
          0,
          statement.getSizeBytes(),
          () ->
              new Portal(
                  statement, columns, List.of(), isBinary, session.getZone(), session.getZone()));
    }
    return statements;
  }

  private void runSimpleQuery(List<Prepared> statements, int index) {
    if (index == statements.size()) {
      objects.closePortal("");
      commitImplicitWrites(this::finishCycle);
      return;
    }
    boolean isLast = index == statements.size() - 1;
    Runnable next = () -> continuation = () -> runSimpleQuery(statements, index + 1);
    String text = statements.get(index).findDeferredText();
    if (text == null) {
      runUnnamedPortal(isLast, next);
    } else {
      await(
          session.prepare(text, List.of()).thenApply(this::bindIfSingle),
          _ -> runUnnamedPortal(isLast, next));
    }
  }

  /** As in PostgreSQL, the error of a commit replaces the tag of the last statement. */
  private void runUnnamedPortal(boolean isLast, Runnable next) {
    Portal portal = requireNonNull(objects.getPortal(""));
    run(
        portal,
        0,
        result -> {
          if (portal.hasColumns()) {
            portal.describe(writer);
          }
          if (isLast && !portal.hasColumns() && !portal.isCopy()) {
            commitImplicitWrites(() -> sendRows(portal, result, 0, 0, next));
          } else {
            sendRows(portal, result, 0, 0, next);
          }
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
          List<@Nullable Object> parameters =
              readParameters(
                  message, statement.parameterTypes(), prepared != null && prepared.isInsert());
          List<ResultColumn> columns = listColumns(statement);
          boolean[] isBinary = expandFormats(message.readFormats(), columns.size());
          message.expectEnd();
          return prepared == null
              ? null
              : new Portal(
                  prepared, columns, parameters, isBinary, statement.zone(), session.getZone());
        });
  }

  private List<ResultColumn> listColumns(Statement statement) {
    String cursorName = statement.fetchedCursorName();
    return cursorName == null ? statement.columns() : session.listCursorColumns(cursorName);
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
                throw SqlException.createResultTypeError();
              }
              objects.closeStatement(name);
              objects.addStatement(name, statement.withPlan(current));
              return current;
            });
  }

  private List<@Nullable Object> readParameters(
      MessageReader message, List<ParameterType> types, boolean isInserted) {
    boolean[] isBinary = expandFormats(message.readFormats(), types.size());
    int count = message.readUnsignedShort();
    if (count != types.size()) {
      throw MessageReader.createError(
          "Bind has %d parameters, and the statement %d".formatted(count, types.size()));
    }
    List<@Nullable Object> parameters = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      parameters.add(
          ParameterDecoder.readField(
              types.get(i), isBinary[i], isInserted, session.getZone(), message));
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
    if (isPortal(kind) && !objects.hasPortal(name) && !session.listCursorColumns(name).isEmpty()) {
      List<ResultColumn> columns = session.listCursorColumns(name);
      boolean[] isBinary = new boolean[columns.size()];
      Arrays.fill(isBinary, session.isBinaryCursor(name));
      Portal.describe(columns, isBinary, writer);
      return;
    }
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
    List<ResultColumn> columns = listColumns(statement);
    Portal.describe(columns, new boolean[columns.size()], writer);
  }

  private void close(int kind, String name) {
    if (isPortal(kind)) {
      objects.closePortal(name);
      session.closeCursor(name);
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
      run(
          portal,
          maxRowCount,
          result -> sendRows(portal, result, portal.nextRow(), maxRowCount, () -> {}));
    }
  }

  private void run(Portal portal, int maxRowCount, Consumer<Result> action) {
    CopyOptions copyOptions = portal.statement().findCopyInOptions();
    if (copyOptions != null) {
      copyInput = new CopyInput(portal.statement(), Unpooled.buffer(), session.startCopy(), action);
      writer.writeCopyResponse(
          'G',
          copyOptions.format() == CopyOptions.Format.BINARY,
          portal.statement().getCopiedColumnCount());
      return;
    }
    Prepared.ForwardMove move = portal.statement().findForwardMove();
    Portal moved =
        move != null && objects.hasPortal(move.name()) ? objects.getPortal(move.name()) : null;
    if (move != null && moved != null && moved.statement().returnsQueryRows()) {
      run(
          moved,
          move.rowCount(),
          result ->
              action.accept(
                  Result.ofCommand("MOVE " + moved.skipRows(result.rows(), move.rowCount()))));
      return;
    }
    boolean isQuery = portal.isPendingSelect();
    if (isQuery && settings.isOverloaded().getAsBoolean()) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError(
          "this node receives more queries than it can answer");
    }
    long startNanos = System.nanoTime();
    await(
        portal.execute(session, maxRowCount),
        result -> {
          if (isQuery) {
            settings.answerRecorder().accept(System.nanoTime() - startNanos);
          }
          reportOutcome(result.warnings());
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
      writer.begin('C').writeString(result.formatCommandTag(endRow - startRow)).end();
      next.run();
    }
  }
}
