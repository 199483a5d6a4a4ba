package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.access.RequestOwners;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Parameter;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.sql.Statement.Control;
import io.snaproll.sql.engine.EncodedValue;
import io.snaproll.sql.engine.StatementTimer;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state of one SQL connection. Unless SET selects a snapshot, a read is at or after every
 * snapshot that the session has read. All reads of a transaction are at the snapshot of its first;
 * outside BEGIN, a transaction lasts until {@link #endImplicitTransaction}. Owned by a
 * single-threaded executor, and executes one statement at a time.
 */
public final class Session {
  /** The parameter that reports the snapshot of the latest SELECT. */
  public static final String SNAPSHOT_ID = "snaproll.snapshot_id";

  /** The limits of a read and of its evaluation end a statement before a longer timeout can. */
  private static final long MAX_EFFECTIVE_TIMEOUT_MILLIS = 2 * SqlService.ANALYST_TIMEOUT_MILLIS;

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

  private record SavedState(String name, Settings settings, Settings settingsAfterCommit) {}

  private final List<SavedState> savepoints = new ArrayList<>(0);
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

  public Session(
      SqlService service, Caller caller, String owner, Executor executor, Listener listener) {
    caller.checkPermission(Permission.QUERY);
    this.service = service;
    this.caller = caller;
    this.owner = owner;
    this.executor = executor;
    this.listener = listener;
    service.peers().getOpenTransactions().recordSessionStart();
    defaults =
        Settings.DEFAULT.assignValue(
            Setting.SESSION_AUTHORIZATION, caller.getPrincipal().toString());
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
          endImplicitTransaction();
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

  /** Returns the snapshot of the latest SELECT, or -1. */
  public long lastSnapshotId() {
    return lastSnapshotId;
  }

  /**
   * Returns a future that is complete or completes on the executor. {@code parseZone} was the
   * session's zone when the client prepared the statement.
   */
  public CompletableFuture<Result> execute(
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      SessionZone parseZone) {
    Statement statement = prepared.statement;
    if (status == Status.FAILED
        && statement != Control.COMMIT
        && statement != Control.ROLLBACK
        && !(statement instanceof Statement.Savepoint(String command, _)
            && command.equals("ROLLBACK"))) {
      throw SqlState.IN_FAILED_TRANSACTION.createError(
          "a statement of this transaction has failed; send ROLLBACK");
    }
    if (!prepared.isSelect()) {
      timer = null;
    }
    return switch (statement) {
      case Statement.Deferred _, Statement.Explain _ ->
          throw new IllegalArgumentException("statement is not prepared");
      // PostgreSQL analyzes the query of a COPY at each execution.
      case Statement.Read _ ->
          select(prepared, parameters, isBinary, prepared.isCopy() ? getZone() : parseZone);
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
          completedFuture(createRowResult("SHOW", List.of(showSetting(Setting.getByName(name)))));
      case Statement.PlanText(List<String> lines) -> {
        caller.checkPermission(Permission.EXPLAIN);
        List<@Nullable Object[]> rows = new ArrayList<>();
        lines.forEach(line -> rows.add(new Object[] {Values.ofText(line)}));
        yield completedFuture(new Result("EXPLAIN", RowSet.of(rows)));
      }
      case Statement.Deallocate(String name) -> {
        listener.deallocate(name);
        yield complete(name == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      }
      case Control control -> complete(control(control));
    };
  }

  /** Records that the client was sent an error. */
  public void failTransaction() {
    timer = null;
    if (status == Status.IDLE) {
      endTransaction(settingsAfterRollback);
    } else {
      status = Status.FAILED;
      // After ROLLBACK TO, the transaction goes on at its snapshot.
      if (savepoints.isEmpty()) {
        releasePin();
      }
    }
  }

  public void endImplicitTransaction() {
    timer = null;
    if (status == Status.IDLE) {
      endTransaction(settingsAfterCommit);
    }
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
    endTransaction(defaults);
  }

  private static CompletableFuture<Result> complete(String command) {
    return completedFuture(new Result(command, NO_ROWS));
  }

  private CompletableFuture<Result> select(
      Prepared prepared,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      SessionZone literalZone) {
    if (pin == null) {
      transactionTimeMillis = service.environment().currentTimeMillis();
    }
    SqlRequest request = startStep(literalZone);
    timer = null;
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
              transactionTimeMillis,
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
    stepCount++;
    timer = timer == null ? service.startTimer(caller) : timer;
    timer.resume();
    return new SqlRequest(caller, getReadOptions(), executor, timer, settings, literalZone);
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
    highestSnapshotId = Math.max(highestSnapshotId, lastSnapshotId);
    holdSnapshot(lastSnapshotId);
    return result;
  }

  private void holdSnapshot(long snapshotId) {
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

  private String showSetting(Setting setting) {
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
              .thenRun(() -> results.add(showSetting(Setting.getByName(name))));
    }
    return assignments.thenApply(_ -> createRowResult("SELECT", results));
  }

  /** Resets the setting if {@code text} is null. Only a time zone may wait, for an engine. */
  private CompletableFuture<?> assignSetting(String name, @Nullable String text, boolean isLocal) {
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
      changeSettings(name, isLocal, base -> base.assignValue(setting, value));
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

  private String control(Control control) {
    return switch (control) {
      case BEGIN -> {
        status = Status.OPEN;
        yield "BEGIN";
      }
      case COMMIT, ROLLBACK -> {
        boolean commits = control == Control.COMMIT && status != Status.FAILED;
        endTransaction(commits ? settingsAfterCommit : settingsAfterRollback);
        yield commits ? "COMMIT" : "ROLLBACK";
      }
      case SET_TRANSACTION -> "SET";
      case RESET_ALL -> {
        resetSettings("RESET ALL");
        yield "RESET";
      }
      case DISCARD_ALL -> {
        resetSettings("DISCARD ALL");
        listener.deallocate(null);
        yield "DISCARD ALL";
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
      savepoints.add(new SavedState(name, settings, settingsAfterCommit));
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

  private void endTransaction(Settings remaining) {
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
