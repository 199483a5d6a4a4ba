package io.snaproll.sql;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.access.RequestOwners;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Parameter;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.sql.Statement.Control;
import io.snaproll.sql.engine.StatementTimer;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state of one SQL connection. Unless SET selects a snapshot, a read is at or after every
 * snapshot that the session has read. All reads of a transaction are at the snapshot of its first;
 * outside BEGIN, a transaction lasts until {@link #endImplicitTransaction}. Its writes are
 * committed together at its end, and the session's later reads include them. Owned by a
 * single-threaded executor, and executes one statement at a time.
 */
public final class Session {
  /** The parameter that reports the snapshot of the latest SELECT or commit. */
  public static final String SNAPSHOT_ID = "snaproll.snapshot_id";

  /** The limits of a read and of its evaluation end a statement before a longer timeout can. */
  private static final long MAX_EFFECTIVE_TIMEOUT_MILLIS = 2 * SqlService.ANALYST_TIMEOUT_MILLIS;

  /** A large commit takes seconds to become visible, and no SQL client repeats a refused read. */
  private static final long MAX_COMMIT_WAIT_MILLIS = 60_000;

  private static final long COMMIT_POLL_INTERVAL_MILLIS = 50;
  private static final String INSERT_TAG = "INSERT 0 ";
  private static final int MAX_SAVEPOINT_COUNT = 64;
  private static final int MAX_NAME_LENGTH = 63;
  private static final RowSet NO_ROWS = RowSet.of(List.of());

  /** Whether BEGIN has opened a transaction, and whether a statement of it has failed. */
  public enum Status {
    IDLE,
    OPEN,
    FAILED
  }

  /** The protocol's objects that statements close. */
  public interface Listener {
    /** Closes a prepared statement, or all if {@code name} is null. */
    void deallocate(@Nullable String name);

    void handleTransactionEnd();
  }

  private record SavedState(
      String name,
      Settings settings,
      Settings settingsAfterCommit,
      int writeCount,
      long nextCursorNumber) {}

  private final List<SavedState> savepoints = new ArrayList<>(0);
  private final Cursors cursors = new Cursors();
  private final PendingWrites writes;
  private final SqlService service;
  private final Caller caller;
  private final String owner;
  private final Executor executor;
  private final Listener listener;
  private Settings defaults;
  private Settings settings;
  private Settings settingsAfterCommit;
  private Settings settingsAfterRollback;
  private @Nullable Settings reportedSettings;
  private Status status = Status.IDLE;
  private @Nullable SnapshotPin pin;

  /** Is null between statements. */
  private @Nullable StatementTimer timer;

  /** The preparation or the SELECT that the session waits for. */
  private @Nullable CompletableFuture<?> runningStep;

  private long stepCount;
  private long transactionTimeMillis;
  private long requestedMinSnapshotId;
  private long highestSnapshotId;
  private long lastSnapshotId = -1;

  /** The monotonic time of the session's last commit, until a read has followed it. */
  private @Nullable Long unreadCommitMillis;

  public Session(
      SqlService service, Caller caller, String owner, Executor executor, Listener listener) {
    boolean mayWrite = caller.hasPermission(Permission.WRITE_EVENTS);
    if (!mayWrite) {
      caller.checkPermission(Permission.QUERY);
    }
    writes = new PendingWrites(service.createContext(MemoryPool.WRITES, owner));
    this.service = service;
    this.caller = caller;
    this.owner = owner;
    this.executor = executor;
    this.listener = listener;
    service.peers().getOpenTransactions().recordSessionStart();
    defaults =
        Settings.DEFAULT
            .assignValue(Setting.SESSION_AUTHORIZATION, caller.getPrincipal().toString())
            .assignValue(Setting.DEFAULT_READ_ONLY, mayWrite ? "off" : "on");
    settings = defaults;
    settingsAfterCommit = defaults;
    settingsAfterRollback = defaults;
  }

  /**
   * Makes the assignments that RESET returns to. Returns a future that is complete or completes on
   * the executor.
   */
  public CompletableFuture<?> applyStartupOptions(Map<String, String> options) {
    CompletableFuture<?> assignments = completedFuture(this);
    for (Map.Entry<String, String> option : options.entrySet()) {
      assignments =
          assignments.thenCompose(_ -> assignSetting(option.getKey(), option.getValue(), false));
    }
    return assignments.thenRun(
        () -> {
          defaults = settings;
          highestSnapshotId = requestedMinSnapshotId;
          endTransaction(true);
        });
  }

  /**
   * Passes each parameter that the client must be told, unless an earlier call passed its value.
   */
  @SuppressWarnings("ReferenceEquality")
  public void reportChangedParameters(BiConsumer<String, String> receiver) {
    if (reportedSettings == settings) {
      return;
    }
    for (Setting setting : Setting.values()) {
      String value = settings.getValue(setting);
      if (setting.isReported()
          && (reportedSettings == null || !reportedSettings.getValue(setting).equals(value))) {
        receiver.accept(setting.sqlName, value);
      }
    }
    reportedSettings = settings;
  }

  public SessionZone getZone() {
    return settings.zone();
  }

  public Status status() {
    return status;
  }

  /** Returns the options of the next read, which also choose the schema that it is prepared for. */
  public ReadOptions getReadOptions() {
    ReadOptions options = settings.toReadOptions(getMinSnapshotId());
    return pin == null ? options : SqlService.fixSnapshot(options, pin.snapshotId());
  }

  /** Returns a future that is complete or completes on the executor. */
  public CompletableFuture<List<Prepared>> prepare(String text, List<ParameterType> types) {
    SqlRequest request = startStep(getZone());
    return superviseStep(service.prepare(request, text, types), request.timer());
  }

  /** Returns the snapshot of the latest SELECT, FETCH or commit, or -1. */
  public long lastSnapshotId() {
    return lastSnapshotId;
  }

  /**
   * Returns a future that is complete or completes on the executor. {@code parseZone} was the
   * session's zone when the client prepared the statement. If {@code isPaged}, {@link #readRows}
   * must precede the use of any row.
   */
  public CompletableFuture<Result> execute(
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      SessionZone parseZone,
      boolean isPaged) {
    Statement statement = prepared.statement;
    if (!(statement instanceof Statement.EndTransaction)
        && !(statement instanceof Statement.Savepoint(String command, _)
            && command.equals("ROLLBACK"))) {
      checkNotFailed();
    }
    if (!prepared.isSelect()) {
      timer = null;
    }
    return switch (statement) {
      case Statement.Deferred _,
          Statement.Explain _,
          Statement.Insert _,
          Statement.CopyIn _,
          Statement.CopyPlan _ ->
          throw new IllegalArgumentException("statement=" + statement + " cannot be executed");
      case Statement.Read read ->
          switch (read.destination()) {
            case Statement.ToClient _, Statement.ToExplain _ ->
                select(prepared, parameters, isBinary, parseZone, isPaged);
            // PostgreSQL analyzes the query of a COPY at each execution.
            case Statement.ToCopy _ -> select(prepared, parameters, isBinary, getZone(), false);
            case Statement.ToCursor declaration ->
                declareCursor(declaration, prepared, parameters, parseZone);
            case Statement.ToTable(EventTarget target) ->
                insertQueryRows(target, prepared, parameters, parseZone);
          };
      case Statement.InsertValues(InsertPlan plan) ->
          insertValues(plan, prepared, parameters, parseZone);
      case Statement.Define(String command, String ddl) -> {
        checkWritable(Permission.ADMINISTER);
        writes.addWrite(new PendingWrites.Definition(ddl));
        yield complete(command);
      }
      case Statement.Fetch fetch -> fetchRows(fetch, isBinary);
      case Statement.CloseCursor(String name) -> {
        if (name == null) {
          cursors.closeFrom(0);
        } else {
          cursors.closeCursor(cursors.getCursor(name).declaration.name());
        }
        yield complete(name == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
      }
      case Statement.SetMode(String command, Setting setting, Boolean isReadOnly) -> {
        status = command.equals("BEGIN") ? Status.OPEN : status;
        yield isReadOnly == null
            ? complete(command)
            : assignSetting(setting.sqlName, isReadOnly.toString(), false)
                .thenCompose(_ -> complete(command));
      }
      case Statement.Savepoint savepoint -> complete(applySavepoint(savepoint));
      case Statement.Cleanup cleanup -> complete(cleanup.command());
      case Statement.Assign assign ->
          assignSetting(
                  assign.name(),
                  formatArgument(assign.value(), prepared, parameters),
                  assign.isLocal())
              .thenCompose(_ -> complete(assign.command()));
      case Statement.SetConfig(List<Statement.ConfigCall> calls) ->
          callSetConfig(calls, prepared, parameters);
      case Statement.Show(String name) ->
          completedFuture(createRowResult("SHOW", List.of(showSetting(name))));
      case Statement.ExplainView(View view) -> {
        caller.checkPermission(Permission.EXPLAIN);
        yield service
            .explainView(prepared.schema, view)
            .thenApplyAsync(Session::createPlanResult, executor);
      }
      case Statement.Deallocate(String name) -> {
        listener.deallocate(name);
        yield complete(name == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      }
      case Statement.EndTransaction end -> applyTransactionEnd(end);
      case Control control -> applyControl(control);
    };
  }

  /** A held cursor may be of an earlier snapshot than the session's other reads. */
  private CompletableFuture<Result> fetchRows(Statement.Fetch fetch, boolean[] isBinary) {
    Cursor cursor = cursors.getCursor(fetch.cursorName());
    return cursor
        .fetchRows(fetch, isBinary, getZone(), this::readRows)
        .thenApply(
            result -> {
              lastSnapshotId = cursor.getSnapshotId();
              return result;
            });
  }

  private static Result createPlanResult(List<String> lines) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    lines.forEach(line -> rows.add(new Object[] {Values.ofText(line)}));
    return new Result("EXPLAIN", RowSet.of(rows));
  }

  /**
   * Returns {@code result} once it has {@code minRowCount} rows, or all. The transaction's pin
   * keeps their snapshot. A failure ends the result.
   */
  public CompletableFuture<Result> readRows(Result result, long minRowCount) {
    result.checkNotFailed();
    if (result.hasRows(minRowCount)) {
      return completedFuture(result);
    }
    checkNotFailed();
    SqlRequest request = startStep(getZone());
    timer = null;
    return superviseStep(
            result.readRows(minRowCount).whenCompleteAsync((_, _) -> {}, executor), request.timer())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.markFailed();
              }
            })
        .thenApply(_ -> result);
  }

  /** Records that the client was sent an error. */
  public void failTransaction() {
    timer = null;
    if (status == Status.IDLE) {
      endTransaction(false);
    } else {
      status = Status.FAILED;
      // After ROLLBACK TO, the transaction goes on at its snapshot.
      if (savepoints.isEmpty()) {
        writes.truncate(0);
        releasePin();
      }
    }
  }

  /** Returns whether {@link #commitImplicitWrites} must precede the end of the transaction. */
  public boolean hasImplicitWrites() {
    return status == Status.IDLE && writes.size() > 0;
  }

  /** Returns the warnings, in a future that completes on the executor. */
  public CompletableFuture<List<String>> commitImplicitWrites() {
    checkState(hasImplicitWrites(), "status=%s, or the transaction has no writes", status);
    return commitTransaction().thenApply(Result::warnings);
  }

  public void endImplicitTransaction() {
    checkState(!hasImplicitWrites(), "the transaction has uncommitted writes");
    timer = null;
    if (status == Status.IDLE) {
      endTransaction(true);
    }
  }

  /** Returns the columns of a cursor, or none if it does not exist. */
  public List<ResultColumn> listCursorColumns(String name) {
    Cursor cursor = cursors.findCursor(name);
    return cursor == null ? List.of() : cursor.columns;
  }

  public boolean isBinaryCursor(String name) {
    Cursor cursor = cursors.findCursor(name);
    return cursor != null && cursor.declaration.isBinary();
  }

  public void closeCursor(String name) {
    cursors.closeCursor(name);
  }

  /** Returns the context of a COPY FROM STDIN's input, which {@link #copyRows} closes. */
  public RequestContext startCopy() {
    checkNotFailed();
    checkWritable(Permission.WRITE_EVENTS);
    return service.createContext(MemoryPool.WRITES, owner);
  }

  /** Completes a COPY FROM STDIN. {@code source} runs on another thread. */
  public CompletableFuture<Result> copyRows(
      Prepared prepared, Consumer<EventEncoder> source, RequestContext context) {
    timer = null;
    EventTarget target = ((Statement.CopyPlan) prepared.statement).target();
    return addEvents("COPY ", target, getZone(), source, context);
  }

  /** Returns how often {@link #maintain} must be called. */
  public long getMaintenanceIntervalMillis() {
    return SnapshotPin.getMaintenanceIntervalMillis(service.lake());
  }

  public void maintain() {
    if (pin != null) {
      pin.maintain();
    }
  }

  /** Makes the running statement, if there is one, fail and stop its work. */
  public void cancelStatement() {
    if (runningStep != null) {
      cancelStep(runningStep, "user request");
    }
  }

  public void close() {
    cancelStatement();
    endTransaction(false);
    cursors.closeFrom(0);
  }

  private void checkNotFailed() {
    if (status == Status.FAILED) {
      throw SqlState.IN_FAILED_TRANSACTION.createError(
          "a statement of this transaction has failed; send ROLLBACK");
    }
  }

  private void checkWritable(Permission permission) {
    caller.checkPermission(permission);
    if (settings.isReadOnly()) {
      throw SqlState.READ_ONLY_TRANSACTION.createError("a read-only transaction cannot write");
    }
  }

  private CompletableFuture<Result> declareCursor(
      Statement.ToCursor declaration,
      Prepared prepared,
      List<@Nullable Object> parameters,
      SessionZone parseZone) {
    long sequenceNumber = cursors.reserveNumber(declaration.name());
    List<ResultColumn> columns = prepared.getQueryColumns();
    Function<boolean[], CompletableFuture<Result>> query =
        formats -> select(prepared, parameters, formats, parseZone, !declaration.isHeld());
    return query
        .apply(Cursor.createFormats(declaration, columns.size()))
        .thenCompose(
            result -> {
              cursors.addCursor(
                  new Cursor(declaration, columns, sequenceNumber, getZone(), result, query));
              return complete("DECLARE CURSOR");
            });
  }

  private CompletableFuture<Result> insertValues(
      InsertPlan plan, Prepared prepared, List<@Nullable Object> values, SessionZone parseZone) {
    checkWritable(Permission.WRITE_EVENTS);
    Settings current = settings;
    long timeMillis = getTransactionTimeMillis();
    return addEvents(
        INSERT_TAG,
        plan.target(),
        parseZone,
        encoder -> {
          List<@Nullable Object> parameters =
              InsertPlan.decodeParameters(prepared.parameterTypes(), values, current.zone());
          plan.encodeRows(new Frame(caller, parameters, timeMillis, current, parseZone), encoder);
        },
        service.createContext(MemoryPool.WRITES, owner));
  }

  private CompletableFuture<Result> insertQueryRows(
      EventTarget target, Prepared prepared, List<@Nullable Object> values, SessionZone parseZone) {
    checkWritable(Permission.WRITE_EVENTS);
    if (!settings.printsExactFloats()) {
      throw SqlException.unsupported("this INSERT with extra_float_digits below 1, which rounds,");
    }
    return select(prepared, values, new boolean[0], parseZone, false)
        .thenCompose(
            result ->
                addEvents(
                        INSERT_TAG,
                        target,
                        parseZone,
                        encoder -> encoder.addRows(prepared.getQueryColumns(), result.rows()),
                        service.createContext(MemoryPool.WRITES, owner))
                    .whenComplete((_, _) -> result.release()));
  }

  /** Adds the rows of a statement to the transaction, and closes {@code context}. */
  private CompletableFuture<Result> addEvents(
      String tagPrefix,
      EventTarget target,
      SessionZone literalZone,
      Consumer<EventEncoder> source,
      RequestContext context) {
    SqlRequest request = startStep(literalZone);
    timer = null;
    SessionZone zone = getZone();
    CompletableFuture<PendingWrites.Events> encoding =
        service
            .loadOffsets(request, context)
            .thenCompose(_ -> service.getWriteService().encodeEvents(target, zone, source, context))
            .whenCompleteAsync((_, _) -> {}, executor);
    return superviseStep(encoding, request.timer())
        .whenComplete((_, _) -> context.close())
        .thenCompose(
            events -> {
              if (events.rowCount() > 0) {
                writes.addWrite(events);
              }
              return complete(tagPrefix + events.rowCount());
            });
  }

  /** A commit that fails ends the transaction too. Once it is proposed, nothing cancels it. */
  private CompletableFuture<Result> commitTransaction() {
    List<PendingWrites.Write> pending = writes.copyWrites();
    if (pending.isEmpty()) {
      endTransaction(true);
      return complete("COMMIT");
    }
    WriteService writer = service.getWriteService();
    if (pending.getFirst() instanceof PendingWrites.Events) {
      RequestContext context = service.createContext(MemoryPool.WRITES, owner);
      return writer
          .commitEvents(caller, pending, context)
          .whenCompleteAsync(
              (_, failure) -> {
                context.close();
                endTransaction(failure == null);
              },
              executor)
          .thenApply(snapshotId -> recordCommit(snapshotId, List.of()));
    }
    return writer
        .changeSchema(caller, pending)
        .whenCompleteAsync((_, failure) -> endTransaction(failure == null), executor)
        .thenCompose(this::waitForViews);
  }

  /** A cancellation ends only the wait, so it is a warning. */
  private CompletableFuture<Result> waitForViews(WritePath.SchemaChange change) {
    SqlRequest request = startStep(getZone());
    timer = null;
    return superviseStep(
            service.getWriteService().waitForViews(change.version(), executor), request.timer())
        .thenApply(snapshotId -> recordCommit(snapshotId, change.warnings()))
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              if (error.state() != SqlState.QUERY_CANCELED) {
                throw error;
              }
              List<String> warnings = new ArrayList<>(change.warnings());
              warnings.add("the schema has changed, and its views are still being built");
              return new Result("COMMIT", NO_ROWS, warnings);
            });
  }

  private Result recordCommit(long snapshotId, List<String> warnings) {
    lastSnapshotId = snapshotId;
    unreadCommitMillis = service.environment().monotonicMillis();
    highestSnapshotId = Math.max(highestSnapshotId, snapshotId);
    return new Result("COMMIT", NO_ROWS, warnings);
  }

  /** Returns the value of {@code now()}, which a transaction's first use fixes. */
  private long getTransactionTimeMillis() {
    if (transactionTimeMillis == 0) {
      transactionTimeMillis = service.environment().currentTimeMillis();
    }
    return transactionTimeMillis;
  }

  private static CompletableFuture<Result> complete(String command) {
    return completedFuture(Result.ofCommand(command));
  }

  private CompletableFuture<Result> select(
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      SessionZone literalZone,
      boolean isPaged) {
    SqlRequest request = startStep(literalZone, isPaged);
    timer = null;
    CompletableFuture<Result> attempt = runSelect(request, prepared, parameters, isBinary);
    if (unreadCommitMillis == null) {
      return attempt;
    }
    long endMillis = unreadCommitMillis + MAX_COMMIT_WAIT_MILLIS;
    return attempt.exceptionallyCompose(
        failure -> {
          SqlException error = SqlException.from(failure);
          if (error.state() != SqlState.UNAVAILABLE
              || service.environment().monotonicMillis() >= endMillis
              || !service.isCurrent(prepared, request.options())) {
            throw error;
          }
          return waitBeforeRetry(request.timer())
              .thenCompose(_ -> select(prepared, parameters, isBinary, literalZone, isPaged));
        });
  }

  /** The wait and the next attempt count towards the time of the same statement. */
  private CompletableFuture<?> waitBeforeRetry(StatementTimer statementTimer) {
    timer = statementTimer;
    CompletableFuture<Session> delay = new CompletableFuture<>();
    service
        .environment()
        .schedule(COMMIT_POLL_INTERVAL_MILLIS, executor, () -> delay.complete(this));
    return superviseStep(delay, startStep(getZone()).timer());
  }

  private CompletableFuture<Result> runSelect(
      SqlRequest request,
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary) {
    RequestContext context = service.createContext(RequestOwners.selectQueryPool(caller), owner);
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Result> select;
    try {
      select =
          service.select(
              request,
              prepared,
              parameters,
              isBinary,
              getTransactionTimeMillis(),
              context,
              snapshotId -> {
                // A slow first SELECT must not let the transaction's snapshot expire.
                if (!isFinished.get()) {
                  holdSnapshot(snapshotId);
                }
              });
    } catch (RuntimeException e) {
      context.close();
      throw e;
    }
    return superviseStep(select, request.timer())
        .whenComplete(
            (_, failure) -> {
              isFinished.set(true);
              if (failure != null) {
                context.close();
              }
            })
        .thenApply(this::recordSnapshot);
  }

  private SqlRequest startStep(SessionZone literalZone) {
    return startStep(literalZone, false);
  }

  private SqlRequest startStep(SessionZone literalZone, boolean isPaged) {
    stepCount++;
    timer = timer == null ? service.startTimer(caller) : timer;
    timer.resume();
    return new SqlRequest(
        caller,
        getReadOptions(),
        executor,
        timer,
        settings,
        literalZone,
        writes.size() > 0,
        isPaged);
  }

  /** Lets statement_timeout and a cancel request end {@code step}. */
  private <T> CompletableFuture<T> superviseStep(
      CompletableFuture<T> step, StatementTimer stepTimer) {
    if (step.isDone()) {
      stepTimer.stop();
      return step;
    }
    runningStep = step;
    long stepNumber = stepCount;
    long timeoutMillis = settings.statementTimeoutMillis();
    if (timeoutMillis > 0 && timeoutMillis < MAX_EFFECTIVE_TIMEOUT_MILLIS) {
      service
          .environment()
          .schedule(
              Math.max(0, timeoutMillis - stepTimer.getElapsedMillis()),
              executor,
              () -> handleTimeout(stepNumber));
    }
    return step.whenComplete(
        (_, _) -> {
          runningStep = null;
          stepTimer.stop();
        });
  }

  private boolean isRunning(long stepNumber) {
    return runningStep != null && stepNumber == stepCount;
  }

  private void handleTimeout(long stepNumber) {
    if (isRunning(stepNumber)) {
      cancelStep(requireNonNull(runningStep), "statement timeout");
    }
  }

  /** Clients recognize PostgreSQL's wording. */
  private static void cancelStep(CompletableFuture<?> step, String cause) {
    step.completeExceptionally(
        SqlState.QUERY_CANCELED.createError("canceling statement due to " + cause));
  }

  private Result recordSnapshot(Result result) {
    lastSnapshotId = result.answer().snapshotId();
    unreadCommitMillis = lastSnapshotId < highestSnapshotId ? unreadCommitMillis : null;
    highestSnapshotId = Math.max(highestSnapshotId, lastSnapshotId);
    holdSnapshot(lastSnapshotId);
    return result;
  }

  private void holdSnapshot(long snapshotId) {
    if (!caller.hasPermission(Permission.PIN)) {
      return; // A writer reads no view.
    }
    // Only the first read of a transaction can select another snapshot, when it is repeated.
    pin =
        SnapshotPin.movePin(
            pin,
            service.environment(),
            service.lake(),
            service.log(),
            service.proposer(),
            service.peers(),
            caller,
            snapshotId,
            executor);
  }

  private long getMinSnapshotId() {
    return Math.max(requestedMinSnapshotId, highestSnapshotId);
  }

  private String showSetting(String name) {
    if (InertSettings.contains(Ascii.toLowerCase(name))) {
      return settings.getInertValue(Ascii.toLowerCase(name));
    }
    Setting setting = Setting.getByName(name);
    return switch (setting) {
      case SNAPSHOT_ID -> lastSnapshotId < 0 ? "" : Long.toString(lastSnapshotId);
      case MIN_SNAPSHOT -> Long.toString(getMinSnapshotId());
      default -> settings.getValue(setting);
    };
  }

  private static Result createRowResult(String command, List<String> values) {
    return new Result(
        command,
        RowSet.of(List.<@Nullable Object[]>of(values.stream().map(Values::ofText).toArray())));
  }

  private CompletableFuture<Result> callSetConfig(
      List<Statement.ConfigCall> calls, Prepared prepared, List<@Nullable Object> parameters) {
    List<String> results = new ArrayList<>();
    CompletableFuture<?> assignments = completedFuture(this);
    for (Statement.ConfigCall call : calls) {
      String name = requireNonNullElse(formatArgument(call.name(), prepared, parameters), "NULL");
      String value = formatArgument(call.value(), prepared, parameters);
      String flag = formatArgument(call.isLocal(), prepared, parameters);
      boolean isLocal = flag != null && (Boolean) Values.parse(SqlType.BOOLEAN, flag);
      assignments =
          assignments
              .thenCompose(_ -> assignSetting(name, value, isLocal))
              .thenRun(() -> results.add(showSetting(name)));
    }
    return assignments.thenApply(_ -> createRowResult("SELECT", results));
  }

  /** Resets the setting if {@code text} is null. Only a time zone may wait, for an engine. */
  private CompletableFuture<?> assignSetting(String name, @Nullable String text, boolean isLocal) {
    String lowerCaseName = Ascii.toLowerCase(name);
    if (InertSettings.contains(lowerCaseName)) {
      String value = text == null ? null : Setting.normalizeValue(name, SettingSyntax.TEXT, text);
      changeSettings(name, isLocal, base -> base.assignInertValue(lowerCaseName, value, defaults));
      return completedFuture(name);
    }
    Setting setting = Setting.getByName(name);
    String value = text == null ? null : setting.normalizeValue(text);
    if (setting == Setting.MIN_SNAPSHOT) {
      long snapshotId = value == null ? 0 : Long.parseLong(value);
      if (pin != null && snapshotId > pin.snapshotId()) {
        prepareSnapshotChange("SET " + name);
      }
      // A rollback does not take a session token back.
      requestedMinSnapshotId = snapshotId;
    } else if (value == null) {
      changeSettings(name, isLocal, base -> base.resetValue(setting, defaults));
    } else if (setting == Setting.TIME_ZONE) {
      SqlRequest request = startStep(getZone());
      timer = null;
      return superviseStep(service.resolveZone(request, value), request.timer())
          .thenAccept(zone -> changeSettings(name, isLocal, base -> base.assignZone(zone)));
    } else {
      changeSettings(
          name, isLocal || setting == Setting.READ_ONLY, base -> base.assignValue(setting, value));
    }
    return completedFuture(setting);
  }

  private void changeSettings(String name, boolean isLocal, UnaryOperator<Settings> change) {
    replaceSettings("SET " + name, change.apply(settings));
    settingsAfterCommit = isLocal ? settingsAfterCommit : change.apply(settingsAfterCommit);
  }

  /** Returns the text of a literal or a parameter, or null for NULL. */
  private static @Nullable String formatArgument(
      Expression argument, Prepared prepared, List<@Nullable Object> parameters) {
    return switch (argument) {
      case StringLiteral(String text) -> text;
      case Expression.BooleanLiteral(boolean value) -> Boolean.toString(value);
      case Parameter(int index) -> {
        SqlType type = prepared.parameterTypes().get(index).type();
        Object value = parameters.get(index);
        if (value instanceof EncodedValue) {
          throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
              "the parameter of SET is not of type " + type);
        }
        yield value == null ? null : Values.format(type, value);
      }
      default -> null;
    };
  }

  private void replaceSettings(String command, Settings replacement) {
    if (!replacement.selectsSameSnapshot(settings)) {
      prepareSnapshotChange(command);
    }
    settings = replacement;
  }

  private void prepareSnapshotChange(String command) {
    if (status != Status.IDLE && pin != null) {
      throw SqlState.ACTIVE_TRANSACTION.createError(
          "%s selects another snapshot, so it must precede the first SELECT of a transaction; this one reads snapshot %d"
              .formatted(command, pin.snapshotId()));
    }
    releasePin();
  }

  /** As in PostgreSQL, no transaction follows a COMMIT that is refused. */
  private CompletableFuture<Result> applyTransactionEnd(Statement.EndTransaction statement) {
    if (statement.chains() && status == Status.IDLE) {
      throw SqlState.NO_ACTIVE_TRANSACTION.createError("AND CHAIN needs a transaction of BEGIN");
    }
    String accessMode = settings.isReadOnly() ? "on" : "off";
    CompletableFuture<Result> ending;
    if (statement.isCommit() && status != Status.FAILED) {
      ending = commitTransaction();
    } else {
      endTransaction(false);
      ending = complete("ROLLBACK");
    }
    return !statement.chains()
        ? ending
        : ending.thenApply(
            result -> {
              status = Status.OPEN;
              settings = settings.assignValue(Setting.READ_ONLY, accessMode);
              return result;
            });
  }

  private CompletableFuture<Result> applyControl(Control control) {
    return switch (control) {
      case RESET_ALL -> {
        resetSettings("RESET ALL");
        yield complete("RESET");
      }
      case DISCARD_ALL -> {
        resetSettings("DISCARD ALL");
        listener.deallocate(null);
        cursors.closeFrom(0);
        yield complete("DISCARD ALL");
      }
    };
  }

  private String applySavepoint(Statement.Savepoint statement) {
    String name = Ascii.truncate(statement.name(), MAX_NAME_LENGTH, "");
    if (statement.command().equals("SAVEPOINT")) {
      if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
        throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
            "a transaction can have " + MAX_SAVEPOINT_COUNT + " savepoints; release some");
      }
      savepoints.add(
          new SavedState(
              name, settings, settingsAfterCommit, writes.size(), cursors.getNextSequenceNumber()));
      return statement.command();
    }
    int index = Lists.transform(savepoints, SavedState::name).lastIndexOf(name);
    if (index < 0 || status == Status.IDLE) {
      throw SqlState.INVALID_SAVEPOINT.createError(
          "savepoint " + ValueText.quote(name) + " does not exist in an open transaction");
    }
    boolean isRollback = statement.command().equals("ROLLBACK");
    if (isRollback) {
      replaceSettings("ROLLBACK TO " + name, savepoints.get(index).settings());
      settingsAfterCommit = savepoints.get(index).settingsAfterCommit();
      writes.truncate(savepoints.get(index).writeCount());
      cursors.closeFrom(savepoints.get(index).nextCursorNumber());
      status = Status.OPEN;
    }
    savepoints.subList(isRollback ? index + 1 : index, savepoints.size()).clear();
    return statement.command();
  }

  private void resetSettings(String command) {
    replaceSettings(command, defaults);
    settingsAfterCommit = defaults;
    requestedMinSnapshotId = 0;
  }

  private void endTransaction(boolean isCommit) {
    Settings remaining = isCommit ? settingsAfterCommit : settingsAfterRollback;
    transactionTimeMillis = 0;
    writes.truncate(0);
    cursors.handleTransactionEnd(isCommit);
    status = Status.IDLE;
    savepoints.clear();
    settings = remaining;
    settingsAfterCommit = remaining;
    settingsAfterRollback = remaining;
    releasePin();
    listener.handleTransactionEnd();
  }

  private void releasePin() {
    if (pin != null) {
      pin.release();
      pin = null;
    }
  }
}
