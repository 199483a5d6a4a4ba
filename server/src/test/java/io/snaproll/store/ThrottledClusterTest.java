package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.RateLimiter;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Three nodes, each with its own bound store, reach MinIO through one proxy. */
class ThrottledClusterTest {
  private static final int NODE_COUNT = 3;

  @AutoClose MinioServer server;
  @AutoClose FaultProxy proxy;
  @AutoClose S3Client client;
  private final List<Cluster> nodes = new ArrayList<>();
  private final List<BoundStore> stores = new ArrayList<>();

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new MinioServer(directory);
    proxy = new FaultProxy(server.getPort());
    client = MinioServer.configureClient(proxy.getPort()).build();
  }

  @Test
  void throttledStoreGetsFewerAndLargerCommits() throws Exception {
    try (LocalCluster cluster = new LocalCluster()) {
      startNodes(cluster);
      RateLimiter limiter = RateLimiter.create(30);
      AtomicInteger acceptedCount = new AtomicInteger();
      proxy.inject(
          "",
          Integer.MAX_VALUE,
          request -> {
            if (!limiter.tryAcquire()) {
              return FaultProxy.respondWithError(503, "SlowDown").respond(request);
            }
            acceptedCount.incrementAndGet();
            return request.forward();
          });
      proxy.takeRequestLines();
      long firstSnapshotId = nodes.getFirst().state().getLatest().id();
      int proposalCount = 400;
      AtomicInteger appliedCount = new AtomicInteger();

      RateLimiter arrivals = RateLimiter.create(40);
      for (int i = 0; i < proposalCount; i++) {
        arrivals.acquire();
        nodes
            .get(i % NODE_COUNT)
            .proposer()
            .propose(
                new Command.Barrier(),
                outcome -> appliedCount.addAndGet(outcome instanceof Outcome.Unknown ? 0 : 1));
      }

      LocalCluster.waitUntil(() -> appliedCount.get() == proposalCount, Duration.ofSeconds(15));
      assertThat(nodes.getFirst().state().getLatest().id() - firstSnapshotId)
          .isLessThan(proposalCount / 4);
      assertThat(proxy.takeRequestLines().size()).isLessThan(2 * acceptedCount.get());
    }
  }

  @Test
  void followersRequireTheSentinelsOfTheLeader() throws Exception {
    try (LocalCluster cluster = new LocalCluster()) {
      startNodes(cluster);
      int leaderIndex = nodes.getFirst().state().getLeader().port();
      BoundStore follower = stores.get((leaderIndex + 1) % NODE_COUNT);

      // The follower has written none, so only an announced sentinel can be missing. It needs
      // that only once, so every read fails but the leader's read-back before the announcement.
      AtomicInteger readCount = new AtomicInteger();
      proxy.inject(
          "^GET .*/sentinel-",
          Integer.MAX_VALUE,
          request ->
              readCount.incrementAndGet() == 1
                  ? request.forward()
                  : FaultProxy.respondWithError(404, "NoSuchKey").respond(request));

      // The check of its cleanup, which follows the announcement, misses the sentinel too.
      assertThatIOException().isThrownBy(stores.get(leaderIndex)::renewSentinel);

      LocalCluster.waitUntil(
          () -> catchThrowable(() -> follower.list("data/")) != null, LocalCluster.TIMEOUT);
      assertThatIOException()
          .isThrownBy(() -> follower.list("data/"))
          .withMessageContaining("no longer the store");
    }
  }

  private void startNodes(LocalCluster cluster) throws Exception {
    S3Location location = MinioServer.allocateLocation();
    var _ = Lake.create(new S3Store(new S3Bucket(client, location)), LakeConfigs.create(1));
    for (int i = 0; i < NODE_COUNT; i++) {
      BoundStore store =
          ObjectStores.bind(new S3Store(new S3Bucket(client, location)), Lake.CONFIG_KEY);
      stores.add(store);
      nodes.add(cluster.startNode(Lake.open(store)));
      nodes.getLast().shareSentinels(store);
    }
  }
}
