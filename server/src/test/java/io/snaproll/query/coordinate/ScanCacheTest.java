package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalTransport;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cache's clock stands still unless a test advances it, and the tests play the readers. */
class ScanCacheTest {
  private final List<CompletableFuture<Answer>> reads = new ArrayList<>();
  private final ManualEnvironment environment = new ManualEnvironment();
  private Cluster cluster;
  private QueryParser parser;
  private ScanCache cache;

  @BeforeEach
  void createCache(@TempDir Path directory) throws IOException {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.SERVE));
    cluster = new Cluster(environment, new LocalTransport.Network().connect(self), lake, self);
    parser = new QueryParser(lake.schema());
    cache =
        new ScanCache(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            new SnapshotSelector(
                cluster.lake(),
                cluster.log(),
                cluster.peers(),
                cluster.self(),
                cluster.health(),
                cluster.stableSnapshots()),
            1 << 20);
    for (int i = 0; i < 3; i++) {
      appendEntry(0);
    }
  }

  @Test
  void sharesARunningAndARecentReadButNotAnOlderOne() {
    CompletableFuture<Answer> first = read("v");
    CompletableFuture<Answer> second = read("v?min_snapshot=2");
    completeRead(0, 2);

    assertThat(List.of(first, second, read("v")))
        .allSatisfy(answer -> assertThat(getSnapshotId(answer)).isEqualTo(2));
    assertThat(reads).hasSize(1);

    environment.advance(251);
    assertThat(read("v")).isNotDone();
    assertThat(reads).hasSize(2);
  }

  @Test
  void keepsNoAnswerBeyondItsByteLimit() {
    cache =
        new ScanCache(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            new SnapshotSelector(
                cluster.lake(),
                cluster.log(),
                cluster.peers(),
                cluster.self(),
                cluster.health(),
                cluster.stableSnapshots()),
            100);
    var _ = read("v");
    completeRead(0, 2);

    assertThat(read("v")).isNotDone();
  }

  @Test
  void neverSharesAnAnswerBelowMinSnapshot() {
    var _ = read("v");
    CompletableFuture<Answer> session = read("v?min_snapshot=3");
    completeRead(0, 2);

    assertThat(session).isNotDone();
    completeRead(1, 3);
    assertThat(getSnapshotId(session)).isEqualTo(3);
  }

  @Test
  void neverSharesAcrossQueriesFormatsSnapshotsOrStalenessLimits() {
    List<String> queryTexts =
        List.of(
            "v",
            "v?limit=1",
            "v?format=csv",
            "v?snapshot=1",
            "v?snapshot=2",
            "v?max_staleness_ms=5");

    for (int i = 0; i < queryTexts.size(); i++) {
      assertThat(read(queryTexts.get(i))).as(queryTexts.get(i)).isNotDone();
      completeRead(i, queryTexts.get(i).endsWith("snapshot=2") ? 2 : 1);
    }

    assertThat(getSnapshotId(read("v"))).isEqualTo(1);
    assertThat(getSnapshotId(read("v?snapshot=2"))).isEqualTo(2);
  }

  @Test
  void neverSharesAnExpiredSnapshot() {
    var _ = read("v?snapshot=1");
    completeRead(0, 1);
    assertThat(read("v?snapshot=1")).isDone();

    appendEntry(2 * cluster.lake().config().snapshotRetentionMillis());

    assertThat(read("v?snapshot=1")).isNotDone();
  }

  @Test
  void doesNotShareTheRefusalOfAReadWithAHigherMinSnapshot() {
    CompletableFuture<Answer> session = read("v?min_snapshot=3");
    CompletableFuture<Answer> sameSession = read("v?min_snapshot=3");
    CompletableFuture<Answer> plain = read("v");

    reads.getFirst().completeExceptionally(RequestException.unavailable("the shards lag"));

    assertThat(session).isCompletedExceptionally();
    assertThat(sameSession).isCompletedExceptionally();
    assertThat(plain).isNotDone();
    completeRead(1, 2);
    assertThat(getSnapshotId(plain)).isEqualTo(2);
  }

  private void appendEntry(long logTimeMillis) {
    LakeState state = cluster.state();
    state.apply(new LogEntry(state.getLatest().id() + 1, 0, logTimeMillis, List.of()));
  }

  private CompletableFuture<Answer> read(String queryText) {
    Query query = parser.parse(queryText);
    return cache.read(
        query,
        query.options(),
        Runnable::run,
        () -> {
          reads.add(new CompletableFuture<>());
          return reads.getLast();
        });
  }

  private void completeRead(int readIndex, long snapshotId) {
    QueryResult result = QueryResult.merge(parser.parse("v"), List.of(), WorkLimits.NONE);
    reads.get(readIndex).complete(new Answer(snapshotId, 0, 0, List.of(result)));
  }

  private static long getSnapshotId(CompletableFuture<Answer> answer) {
    return answer.resultNow().snapshotId();
  }
}
