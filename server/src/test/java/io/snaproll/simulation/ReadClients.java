package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.node.Node;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.HoldClients.Grant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Dashboards with session tokens, and the checks of every answer and refusal that they get. */
final class ReadClients {
  private static final int SESSION_COUNT = 3;
  private static final String ROWS_FIELD = "\"rows\":";

  /** Each of {@code snapshotId}, {@code tag} and {@code maxStalenessMillis} may be null. */
  record Request(
      List<Question> questions,
      long minSnapshotId,
      Long snapshotId,
      Grant tag,
      Long maxStalenessMillis) {

    List<String> formatQueries() {
      String snapshot = snapshotId == null ? "" : "&snapshot=" + snapshotId;
      String options =
          (minSnapshotId == 0 ? "" : "&min_snapshot=" + minSnapshotId)
              + (tag == null ? snapshot : "&tag=" + tag.name)
              + (maxStalenessMillis == null ? "" : "&max_staleness_ms=" + maxStalenessMillis);
      return questions.stream().map(question -> question.formatQuery() + options).toList();
    }
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final long[] sessionTokens = new long[SESSION_COUNT];

  private final RestatementCheck restatements;
  private boolean drawsDayRanges;

  ReadClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    restatements = new RestatementCheck(simulation);
  }

  void enableDayRanges() {
    drawsDayRanges = true;
  }

  /** Lets a session read its own write. */
  void observeWrite(long snapshotId) {
    sessionTokens[0] = Math.max(sessionTokens[0], snapshotId);
  }

  /** A burst sends the same questions to one node with other options, as the scan cache needs. */
  void sendRequests() {
    List<Question> questions =
        Stream.generate(this::drawQuestion).limit(scheduler.drawChance(0.2) ? 3 : 1).toList();
    Machine machine = simulation.drawMachine(Role.SERVE);
    for (int i = scheduler.drawChance(0.1) ? 5 : 1; i > 0; i--) {
      scheduler.schedule(
          scheduler.drawDuration(100, 300 * MILLISECOND), () -> sendRequest(machine, questions));
    }
  }

  private void sendRequest(Machine machine, List<Question> questions) {
    List<Grant> grants = simulation.holds.listGrants();
    int kind = scheduler.random().nextInt(10);
    if (kind < 2) {
      long snapshotId = simulation.holds.drawSnapshotId();
      send(machine, new Request(questions, 0, snapshotId, null, null), (_, _) -> {});
    } else if (kind < 5 && !grants.isEmpty()) {
      Grant grant = scheduler.drawElement(grants);
      Grant tag = grant.isTag && scheduler.drawChance(0.7) ? grant : null;
      send(machine, new Request(questions, 0, grant.snapshotId, tag, null), (_, _) -> {});
    } else if (kind < 7) {
      Long maxStalenessMillis = kind == 6 ? (Long) scheduler.drawDuration(10, 5_000) : null;
      send(machine, new Request(questions, 0, null, null, maxStalenessMillis), (_, _) -> {});
    } else {
      int session = scheduler.random().nextInt(SESSION_COUNT);
      send(
          machine,
          new Request(questions, sessionTokens[session], null, null, null),
          (answer, _) -> {
            if (answer != null) {
              sessionTokens[session] = Math.max(sessionTokens[session], answer.snapshotId());
            }
          });
    }
  }

  /** Sends {@code request}, checks the reply and passes it to {@code callback}. */
  void send(Machine machine, Request request, BiConsumer<Answer, RequestException> callback) {
    long sendMicros = scheduler.getNowMicros();
    long sendSnapshotId = simulation.history.getLatestSnapshotId();
    long startMicros = machine.getStartMicros();
    machine.checkReadiness();
    boolean wasReady = machine.isReady();
    machine.<Answer>call(
        (node, eventLoop) -> read(node, request, new HedgeCounter(eventLoop)),
        (answer, refusal) -> {
          scheduler.trace(
              "%s answers %s: %s",
              machine.getNodeId(),
              request,
              refusal == null ? answer.snapshotId() : refusal.detail());
          if (refusal == null) {
            checkAnswer(machine.getNodeId(), request, sendMicros, answer);
            scheduler.check(
                request.snapshotId() != null
                    || simulation.history.getStalenessMillis(answer.snapshotId(), startMicros) <= 0
                    || (!wasReady
                        && answer.stalenessMillis() == LogFollower.UNBOUNDED_STALENESS_MILLIS),
                "%s answered at snapshot %d, which was superseded before its process started,"
                    + " although it was ready or with a bound of the staleness",
                machine.getNodeId(),
                answer.snapshotId());
          } else {
            checkRefusal(request, sendMicros, sendSnapshotId, refusal);
          }
          callback.accept(answer, refusal);
        });
  }

  private Question drawQuestion() {
    String viewName = simulation.schemas.drawViewName();
    Long sellerId =
        scheduler.drawChance(0.5)
            ? (Long) scheduler.random().nextLong(EventModel.SELLER_COUNT)
            : null;
    int grouping = scheduler.random().nextInt(3);
    int firstDay =
        drawsDayRanges && scheduler.drawChance(0.4) ? scheduler.random().nextInt(1, 3) : 0;
    return new Question(viewName, sellerId, grouping != 0, grouping != 1, firstDay);
  }

  private CompletableFuture<Answer> read(Node node, Request request, HedgeCounter loop) {
    ServeService serve = node.getServe();
    if (serve.countSlices() > 0) {
      scheduler.count(Coverage.READ_ON_NODE_WITH_SLICES);
    }
    return node.getSchemaRetry()
        .run(loop, () -> parseAndRead(node.getCluster(), serve, request, loop));
  }

  private CompletableFuture<Answer> parseAndRead(
      Cluster cluster, ServeService serve, Request request, Executor loop) {
    List<Query> queries =
        request.formatQueries().stream().map(text -> serve.parse(Caller.LOCAL, text)).toList();
    RequestContext context =
        new RequestContext(cluster.environment(), cluster.memory(), MemoryPool.QUERIES, "client");
    return CompletableFuture.completedFuture(queries.getFirst().options())
        .thenComposeAsync(options -> serve.read(queries, options, loop, context), loop)
        .whenComplete((_, _) -> context.close());
  }

  private void checkAnswer(String nodeId, Request request, long sendMicros, Answer answer) {
    History history = simulation.history;
    long snapshotId = answer.snapshotId();
    if (snapshotId > history.getLatestSnapshotId()
        || snapshotId < request.minSnapshotId()
        || (request.snapshotId() != null && snapshotId != request.snapshotId())) {
      scheduler.check(false, "%s answered %s at snapshot %d", nodeId, request, snapshotId);
      return;
    }
    scheduler.count(Coverage.CHECKED_ANSWER);
    if (snapshotId < history.getState().getOldestRetainedSnapshotId()) {
      scheduler.count(Coverage.ANSWER_AFTER_RETENTION);
    }
    for (int i = 0; i < request.questions().size(); i++) {
      Question question = request.questions().get(i);
      String actual = formatRows(answer.results().get(i));
      View view =
          history.getSchemas().findSchema(snapshotId).findView(question.viewName()).orElse(null);
      long readyId =
          view == null ? Long.MAX_VALUE : history.getSchemas().history().getReadySnapshotId(view);
      if (readyId > snapshotId) {
        scheduler.check(
            false,
            "%s answered %s at snapshot %d, where the view is not ready",
            nodeId,
            question,
            snapshotId);
        return;
      }
      if (history.getSchemas().getLatest().findView(view.id()).isEmpty() && request.tag() != null) {
        scheduler.count(Coverage.ANSWER_FROM_DROPPED_VIEW);
      }
      if (history.wasRebuilt(snapshotId)) {
        scheduler.count(Coverage.ANSWER_AT_REBUILT_SNAPSHOT);
      }
      if (view.getRenameVersion() > 0) {
        scheduler.count(Coverage.ANSWER_FROM_RENAMED_VIEW);
      }
      if (history.getSchemas().findSchema(readyId - 1).isReplacement(view.id())) {
        scheduler.count(Coverage.ANSWER_FROM_REPLACEMENT);
      }
      if (readyId > 0) {
        scheduler.count(Coverage.ANSWER_FROM_BACKFILLED_VIEW);
      }
      restatements.recordAnswer(view, snapshotId);
      String expected = recompute(question, snapshotId);
      ViewModel model = ViewModel.of(view);
      if (model.input() != ViewInput.TABLE && !expected.equals("[]")) {
        countJoinPaths(model, question, readyId > 0, history.wasRebuilt(snapshotId));
      }
      scheduler.check(
          actual.equals(expected),
          "%s answered %s at snapshot %d with %s, expected %s",
          nodeId,
          question,
          snapshotId,
          actual,
          expected);
    }
    scheduler.check(
        history.hadCommitTime(snapshotId, answer.commitTimeMillis()),
        "%s reported a wrong commit time for snapshot %d",
        nodeId,
        snapshotId);
    checkStaleness(nodeId, request, sendMicros, answer);
  }

  private void countJoinPaths(
      ViewModel view, Question question, boolean wasBackfilled, boolean wasRebuilt) {
    scheduler.count(Coverage.ANSWER_FROM_JOIN);
    if (wasBackfilled) {
      scheduler.count(Coverage.ANSWER_FROM_BACKFILLED_JOIN);
    }
    switch (view.input()) {
      case THREE_JOINS -> scheduler.count(Coverage.ANSWER_FROM_THREE_JOINS);
      case FULL_JOIN -> scheduler.count(Coverage.ANSWER_FROM_FULL_JOIN);
      case PARENT_VIEW -> scheduler.count(Coverage.ANSWER_FROM_VIEW_ON_VIEW);
      case OVERFLOWING -> scheduler.count(Coverage.ANSWER_BESIDE_OVERFLOWS);
      default -> {}
    }
    if (view.aggregate() == ViewModel.Aggregate.COUNT_DISTINCT && !question.groupsByDay()) {
      scheduler.count(Coverage.DISTINCT_COUNT_OVER_DAYS);
    }
    if (wasRebuilt) {
      scheduler.count(Coverage.JOIN_AT_REBUILT_SNAPSHOT);
    }
  }

  private void checkStaleness(String nodeId, Request request, long sendMicros, Answer answer) {
    long trueMillis = simulation.history.getStalenessMillis(answer.snapshotId(), sendMicros);
    scheduler.check(
        answer.stalenessMillis() >= trueMillis
            && (request.maxStalenessMillis() == null
                || answer.stalenessMillis() <= request.maxStalenessMillis()),
        "%s reported staleness_ms=%d for snapshot %d, which was %d ms stale, to %s",
        nodeId,
        answer.stalenessMillis(),
        answer.snapshotId(),
        trueMillis,
        request);
  }

  private void checkRefusal(
      Request request, long sendMicros, long sendSnapshotId, RequestException refusal) {
    boolean isAllowed =
        switch (refusal.code()) {
          case UNAVAILABLE ->
              !refusal.detail().contains("restatement_budget")
                  || (request.snapshotId() == null && restatements.recordRefusal(refusal.detail()));
          case OVERLOADED -> true;
          case NOT_FOUND ->
              refusal.detail().startsWith("view=")
                  ? request.questions().stream()
                      .map(Question::viewName)
                      .filter(name -> refusal.detail().startsWith("view=" + name + " "))
                      .anyMatch(name -> wasViewMissing(name, request, sendSnapshotId))
                  : request.tag() != null && request.tag().deleted;
          case INVALID_REQUEST -> isInexact(request, sendSnapshotId);
          case VIEW_OVERFLOW -> {
            scheduler.count(Coverage.OVERFLOW_REFUSAL);
            yield holdsAtAnySnapshot(
                request,
                (question, snapshotId) ->
                    findModel(question, snapshotId).input() == ViewInput.OVERFLOWING
                        && recompute(question, snapshotId).equals(ViewModel.OVERFLOW));
          }
          case VIEW_RESTATING -> restatements.recordRefusal(refusal.detail());
          case SNAPSHOT_EXPIRED -> {
            if (request.snapshotId() != null) {
              simulation.holds.checkExpired(request.snapshotId(), sendMicros);
            }
            yield request.snapshotId() != null;
          }
          default -> false;
        };
    if (refusal.code() == ErrorCode.NOT_FOUND && refusal.detail().startsWith("view=")) {
      scheduler.count(Coverage.MISSING_VIEW_REFUSAL);
    }
    scheduler.check(isAllowed, "%s got %s: %s", request, refusal.code(), refusal.detail());
  }

  /** A view that began after the requested snapshot may refuse a query before that snapshot. */
  private boolean isInexact(Request request, long sendSnapshotId) {
    BiPredicate<Question, Long> isRefused =
        (question, snapshotId) -> !findModel(question, snapshotId).mustAnswer(question);
    List<Question> questionsOfMissingViews =
        request.questions().stream()
            .filter(question -> wasViewMissing(question.viewName(), request, sendSnapshotId))
            .toList();
    return holdsAtAnySnapshot(request, isRefused)
        || holdsAtAnySnapshot(new Request(questionsOfMissingViews, 0, null, null, null), isRefused);
  }

  /** A refusal names no snapshot, so {@code condition} may hold at any that the request allows. */
  private boolean holdsAtAnySnapshot(Request request, BiPredicate<Question, Long> condition) {
    History history = simulation.history;
    long lastId = Objects.requireNonNullElse(request.snapshotId(), history.getLatestSnapshotId());
    long firstId = Objects.requireNonNullElse(request.snapshotId(), request.minSnapshotId());
    for (long id = Math.min(lastId, history.getLatestSnapshotId()); id >= firstId; id--) {
      for (Question question : request.questions()) {
        if (history.getSchemas().findSchema(id).findView(question.viewName()).isPresent()
            && condition.test(question, id)) {
          return true;
        }
      }
    }
    return false;
  }

  private ViewModel findModel(Question question, long snapshotId) {
    return EventModel.findModel(
        simulation.history.getSchemas().findSchema(snapshotId), question.viewName());
  }

  private String recompute(Question question, long snapshotId) {
    History history = simulation.history;
    return EventModel.recompute(
        history.listEvents(snapshotId), history.getSchemas().findSchema(snapshotId), question);
  }

  /**
   * Returns whether the view was absent at {@code sendSnapshotId}, the lake's newest snapshot when
   * the request was sent, or was dropped since, or begins after the requested snapshot. A
   * replacement leaves no gap. A tag has all the views that were ready at its snapshot.
   */
  private boolean wasViewMissing(String name, Request request, long sendSnapshotId) {
    SchemaCatalog.Versions schemas = simulation.history.getSchemas();
    Long requestedSnapshotId = request.snapshotId();
    if (request.tag() != null && !request.tag().deleted) {
      return schemas
          .findSchema(requestedSnapshotId)
          .findView(name)
          .filter(tagged -> schemas.history().getReadySnapshotId(tagged) <= requestedSnapshotId)
          .isEmpty();
    }
    if (requestedSnapshotId != null
        && requestedSnapshotId <= sendSnapshotId
        && isStillMaintained(name, requestedSnapshotId)) {
      return false;
    }
    Schema previous = schemas.findSchema(sendSnapshotId);
    for (Schema schema : schemas.schemas().subList(previous.version(), schemas.schemas().size())) {
      View view = schema.findView(name).orElse(null);
      if (view == null
          || (requestedSnapshotId != null
              && requestedSnapshotId < schemas.history().getFirstNamedSnapshotId(view))
          || !(previous.hasNamedView(view) || previous.isReplacement(view.id()))) {
        return true;
      }
      previous = schema;
    }
    return false;
  }

  /** A retained snapshot keeps a replaced or renamed view until that view is dropped. */
  private boolean isStillMaintained(String name, long snapshotId) {
    SchemaCatalog.Versions schemas = simulation.history.getSchemas();
    Schema original = schemas.findSchema(snapshotId);
    return original
        .findView(name)
        .filter(view -> schemas.getLatest().findView(view.id()).isPresent())
        .filter(view -> schemas.history().getReadySnapshotId(view) <= snapshotId)
        .isPresent();
  }

  private static String formatRows(QueryResult result) {
    ByteBuf buffer = Unpooled.buffer();
    result.writeJson(buffer);
    String json = buffer.toString(UTF_8);
    return json.substring(json.indexOf(ROWS_FIELD) + ROWS_FIELD.length());
  }

  /** Runs the tasks of one read, and counts those that ask for remote shards a second time. */
  private final class HedgeCounter implements Executor {
    private final Executor eventLoop;
    private int attemptCount;

    HedgeCounter(Executor eventLoop) {
      this.eventLoop = eventLoop;
    }

    @Override
    public void execute(Runnable task) {
      eventLoop.execute(
          () -> {
            long shardReadCount = simulation.network.getShardReadCount();
            task.run();
            if (simulation.network.getShardReadCount() > shardReadCount && ++attemptCount > 1) {
              scheduler.count(Coverage.HEDGED_OR_RETRIED_READ);
            }
          });
    }
  }
}
