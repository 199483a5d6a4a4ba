package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.PinLimits;
import io.snaproll.lake.Rebuild;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.node.RequestKeys;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Pins, tags, reports of {@code verify} and the lookup of a snapshot by time, on any node. */
final class SnapshotEndpoints {
  private static final long TAG_BODY_BYTES = 112;
  private static final long DEFAULT_TTL_SECONDS = 600;

  /** A caller's clock may be this far ahead of the commit times when it sends its current time. */
  private static final long MAX_CLOCK_WAIT_MILLIS = 1_000;

  private static final Pattern TAG_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");

  record PinBody(String pinId, long snapshotId, String expiresAt) {
    PinBody(Hold pin) {
      this(pin.name(), pin.snapshotId(), AnswerEncoder.formatTime(pin.expiryTimeMillis()));
    }
  }

  /** {@code state} is ready or rebuilding. */
  record TagBody(
      String name, long snapshotId, String committedAt, String state, int rebuildPercent) {}

  record TagListBody(List<TagBody> tags) {}

  record SnapshotBody(long snapshotId, String committedAt) {
    SnapshotBody(SnapshotTimeline.Commit commit) {
      this(commit.snapshotId(), AnswerEncoder.formatTime(commit.commitTimeMillis()));
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Executor timelineExecutor;

  SnapshotEndpoints(Environment environment, Lake lake, LogFollower log, Proposer proposer) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    timelineExecutor = environment.createExecutor("timeline", 2);
  }

  CompletableFuture<ApiResponse> createPin(ApiRequest request) {
    JsonNode body = request.readObject(Set.of("snapshot_id", "ttl_seconds"));
    Long snapshotId = readSnapshotId(body);
    return propose(
        new Command.CreatePin(
            choosePinId(request, snapshotId).toString(),
            snapshotId,
            readTtlMillis(request, body),
            request.caller().getPrincipal()),
        PinBody::new);
  }

  /** All attempts of a request with an idempotency key name one pin. */
  private UUID choosePinId(ApiRequest request, @Nullable Long snapshotId) {
    String key = request.head().headers().get(EventEndpoints.IDEMPOTENCY_KEY);
    if (key == null || log.getState().getFeatureLevel() < FeatureLevel.RELEASE_5) {
      return UUID.randomUUID();
    }
    Command.KeyedRequest digest =
        RequestKeys.createOperationRequest("pin " + snapshotId, request.caller(), key);
    return new UUID(digest.keyDigestHigh(), digest.keyDigestLow());
  }

  CompletableFuture<ApiResponse> renewPin(ApiRequest request, String pinId) {
    long ttlMillis = readTtlMillis(request, request.readObject(Set.of("ttl_seconds")));
    return propose(
        new Command.RenewPin(pinId, ttlMillis, request.caller().getPrincipal()), PinBody::new);
  }

  CompletableFuture<ApiResponse> deletePin(ApiRequest request, String pinId) {
    return propose(new Command.DeletePin(pinId, request.caller().getPrincipal()), PinBody::new);
  }

  CompletableFuture<ApiResponse> createTag(ApiRequest request, String name) {
    if (!TAG_NAME.matcher(name).matches()) {
      throw RequestException.invalid(
          "the tag name " + ValueText.quote(name) + " does not match " + TAG_NAME);
    }
    JsonNode body = request.readObject(Set.of("snapshot_id", "as_of"));
    Long snapshotId = readSnapshotId(body);
    Long asOfMillis = readTimeMillis(body);
    if (snapshotId != null && asOfMillis != null) {
      throw RequestException.invalid("snapshot_id and as_of exclude each other");
    }
    String key = request.head().headers().get(EventEndpoints.IDEMPOTENCY_KEY);
    CompletableFuture<Long> taggedId;
    if (snapshotId != null) {
      taggedId = log.syncOrFail().thenApply(_ -> snapshotId);
    } else if (asOfMillis != null) {
      taggedId =
          awaitCommitAfter(asOfMillis)
              .thenApplyAsync(_ -> findFinalCommit(asOfMillis).snapshotId(), timelineExecutor);
    } else if (key != null) {
      taggedId =
          commitKey(RequestKeys.createOperationRequest("tag " + name, request.caller(), key));
    } else {
      return propose(new Command.CreateTag(name, null), this::describeTag);
    }
    return taggedId.thenComposeAsync(
        id -> {
          long baseSnapshotId = log.getState().getLatest().id();
          return Proposals.propose(proposer, baseSnapshotId, createTagCommand(name, id))
              .thenApply(outcome -> describeOutcome(outcome, this::describeTag));
        },
        timelineExecutor);
  }

  /** Returns the snapshot of the first attempt that has committed the key, with no events. */
  private CompletableFuture<Long> commitKey(Command.KeyedRequest key) {
    Command commit =
        new Command.CommitEvents(List.of(), 1, List.of(key), List.of(), lake.schema().version());
    return Proposals.propose(proposer, commit)
        .thenApply(outcome -> ((Outcome.EventsCommitted) outcome).snapshotIds()[0]);
  }

  private Command createTagCommand(String name, long snapshotId) {
    LakeState state = log.getState();
    if (snapshotId < state.getErasures().cutoffSnapshotId()
        && state.findQueryableCommitTime(snapshotId).isEmpty()) {
      checkNoViewReadsErasedColumn(state.getErasures(), snapshotId);
    }
    try {
      return snapshotId > state.getLatest().id()
          ? new Command.CreateTag(name, snapshotId)
          : new Command.CreatePastTag(
              name, snapshotId, SnapshotTimeline.readRecordedTime(lake, state, snapshotId));
    } catch (IOException e) {
      throw refuseUnreadableTimes(e);
    }
  }

  private void checkNoViewReadsErasedColumn(Erasures erasures, long snapshotId) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    for (View view : versions.findShardSchema(snapshotId).views()) {
      String columnName = erasures.findColumnOf(view);
      if (columnName != null && erasures.affects(view, versions)) {
        throw new RequestException(
            ErrorCode.CONFLICT,
            "snapshot=%d cannot be rebuilt: its view %s reads the erased column %s"
                .formatted(snapshotId, view, columnName));
      }
    }
  }

  private static @Nullable Long readTimeMillis(JsonNode body) {
    JsonNode asOf = body.path("as_of");
    if (asOf.isMissingNode() || asOf.isNull()) {
      return null;
    }
    try {
      return parseTimeMillis(asOf.isString() ? asOf.stringValue() : asOf.toString());
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid("invalid as_of: " + e.getMessage());
    }
  }

  private TagBody describeTag(Hold tag) {
    Rebuild rebuild = log.getState().getRebuilds().findRebuild(tag.snapshotId());
    return new TagBody(
        tag.name(),
        tag.snapshotId(),
        AnswerEncoder.formatTime(tag.commitTimeMillis()),
        rebuild == null ? "ready" : "rebuilding",
        rebuild == null ? 100 : rebuild.computePercent());
  }

  CompletableFuture<ApiResponse> deleteTag(String name) {
    return propose(new Command.DeleteTag(name), this::describeTag);
  }

  CompletableFuture<ApiResponse> listTags(WorkLimits limits) {
    return log.syncOrFail()
        .thenApply(
            _ -> log.getState().getRetention().tags().stream().map(this::describeTag).toList())
        .thenApply(
            tags ->
                ApiResponse.ofUnboundedJson(
                    new TagListBody(tags), tags.size() * TAG_BODY_BYTES, limits));
  }

  CompletableFuture<ApiResponse> recordVerification(ApiRequest request) {
    JsonNode body = request.readObject(Set.of("snapshot_id", "difference_count"));
    Long snapshotId = readSnapshotId(body);
    Long differenceCount = ApiRequest.readInteger(body, "difference_count", 0, Long.MAX_VALUE);
    if (snapshotId == null || differenceCount == null) {
      throw RequestException.invalid("snapshot_id and difference_count are required");
    }
    return propose(new Command.RecordVerification(snapshotId, differenceCount), PinBody::new);
  }

  CompletableFuture<ApiResponse> findAsOf(ApiRequest request) {
    long timeMillis = readAsOfMillis(request);
    return awaitCommitAfter(timeMillis)
        .thenApplyAsync(_ -> findCommit(timeMillis), timelineExecutor)
        .thenApply(commit -> ApiResponse.ofJson(HttpResponseStatus.OK, new SnapshotBody(commit)));
  }

  /** Refuses a time that a later commit could still precede. */
  private SnapshotTimeline.Commit findFinalCommit(long timeMillis) {
    long nowMillis = getLatestCommitTimeMillis();
    if (timeMillis >= nowMillis) {
      throw RequestException.invalid(
          "as_of=%s is in the future; it is now %s"
              .formatted(
                  AnswerEncoder.formatTime(timeMillis), AnswerEncoder.formatTime(nowMillis)));
    }
    return findCommit(timeMillis);
  }

  private SnapshotTimeline.Commit findCommit(long timeMillis) {
    SnapshotTimeline.Commit commit;
    try {
      commit = SnapshotTimeline.findAsOf(lake, log.getState(), timeMillis);
    } catch (IOException e) {
      throw refuseUnreadableTimes(e);
    }
    if (commit == null) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "as_of=" + AnswerEncoder.formatTime(timeMillis) + " is before the lake was created");
    }
    return commit;
  }

  private static RequestException refuseUnreadableTimes(IOException cause) {
    return RequestException.unavailable("cannot read the commit times: " + cause.getMessage());
  }

  private static long readAsOfMillis(ApiRequest request) {
    try {
      Map<String, List<String>> parameters =
          new QueryStringDecoder(request.head().uri()).parameters();
      List<String> values = parameters.getOrDefault("as_of", List.of());
      if (parameters.size() != 1 || values.size() != 1) {
        throw RequestException.invalid("expected one parameter, as_of; got " + parameters);
      }
      // An unescaped plus sign in an offset arrives as a space.
      String text = values.getFirst().replaceFirst(" (?=\\d\\d:?\\d\\d$)", "+");
      return parseTimeMillis(text);
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(
          "invalid as_of in %s: %s"
              .formatted(ValueText.quote(request.head().uri()), e.getMessage()));
    }
  }

  private static long parseTimeMillis(String text) {
    return Math.floorDiv(ValueText.parse(ColumnType.TIMESTAMPTZ, text), 1_000);
  }

  /**
   * Completes once the log has a commit after {@code timeMillis}, unless that is in the future. An
   * entry gets its time before it is written, so only a later one shows that none is in flight.
   */
  private CompletableFuture<?> awaitCommitAfter(long timeMillis) {
    return log.syncOrFail()
        .thenCompose(_ -> commitBarrierUnlessPast(timeMillis))
        .thenCompose(
            _ -> {
              long remainingMillis = timeMillis + 1 - getLatestCommitTimeMillis();
              if (remainingMillis <= 0 || remainingMillis > MAX_CLOCK_WAIT_MILLIS) {
                return CompletableFuture.completedFuture(null);
              }
              CompletableFuture<Void> timer = new CompletableFuture<>();
              environment.schedule(remainingMillis, timelineExecutor, () -> timer.complete(null));
              return timer.thenCompose(_ -> commitBarrierUnlessPast(timeMillis));
            });
  }

  private CompletableFuture<Outcome> commitBarrierUnlessPast(long timeMillis) {
    return getLatestCommitTimeMillis() > timeMillis
        ? CompletableFuture.completedFuture(new Outcome.Applied())
        : Proposals.propose(proposer, new Command.Barrier());
  }

  private long getLatestCommitTimeMillis() {
    return log.getState().getLatest().commitTimeMillis();
  }

  private CompletableFuture<ApiResponse> propose(Command command, Function<Hold, Object> toBody) {
    return Proposals.propose(proposer, command)
        .thenApply(outcome -> describeOutcome(outcome, toBody));
  }

  private static ApiResponse describeOutcome(Outcome outcome, Function<Hold, Object> toBody) {
    return outcome instanceof Outcome.Held(Hold hold, boolean created)
        ? ApiResponse.ofJson(
            created ? HttpResponseStatus.CREATED : HttpResponseStatus.OK, toBody.apply(hold))
        : ApiResponse.ofNoContent();
  }

  private static @Nullable Long readSnapshotId(JsonNode body) {
    return ApiRequest.readInteger(body, "snapshot_id", 0, Long.MAX_VALUE);
  }

  private static long readTtlMillis(ApiRequest request, JsonNode body) {
    Duration maxTtl = PinLimits.getMaxTtl(request.caller().role());
    Long ttlSeconds = ApiRequest.readInteger(body, "ttl_seconds", 1, maxTtl.toSeconds());
    return Duration.ofSeconds(ttlSeconds == null ? DEFAULT_TTL_SECONDS : ttlSeconds).toMillis();
  }
}
