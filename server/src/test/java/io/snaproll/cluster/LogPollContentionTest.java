package io.snaproll.cluster;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** MinIO on several machines delays the write of a key for as long as reads of that key overlap. */
final class LogPollContentionTest {
  private static final Duration APPEND_DELAY = Duration.ofSeconds(20);

  @Test
  @ExpectedFailure("polls during the append")
  void leaderDoesNotPollTheEntryThatItIsWriting(@TempDir Path directory) throws Exception {
    ObjectStore store = DirectoryStore.create(directory);
    var _ = Lake.create(store, LakeConfigs.create(1));
    AtomicBoolean isDelaying = new AtomicBoolean();
    CompletableFuture<String> delayedKey = new CompletableFuture<>();
    CountDownLatch remainingPolls = new CountDownLatch(3);
    InterceptedStore.Interceptor interceptor =
        (operation, key) -> {
          if (operation.equals("putIfAbsent") && key.startsWith("log/") && isDelaying.get()) {
            delayedKey.complete(key);
            var _ = awaitUninterruptibly(remainingPolls, APPEND_DELAY);
          } else if (key.equals(delayedKey.getNow(""))) {
            remainingPolls.countDown();
          }
        };

    try (LocalCluster cluster = new LocalCluster()) {
      Cluster node = cluster.startNode(Lake.open(new InterceptedStore(store, interceptor)));
      isDelaying.set(true);
      node.proposer().propose(new Command.Barrier(), _ -> {});

      assertThat(awaitUninterruptibly(remainingPolls, APPEND_DELAY))
          .as("polls during the append")
          .isFalse();
    }
  }
}
