package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.store.InterceptedStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  @Test
  void refusesReadsAndEventsUntilItsShardsAreRestored(@TempDir Path directory) throws Exception {
    InterceptedStore.Interceptor failCheckpointAccess =
        (_, key) -> {
          if (key.startsWith("checkpoints/")) {
            throw new IOException("injected failure at " + key);
          }
        };
    try (TestNode testNode = new TestNode(directory, 60_000, failCheckpointAccess)) {
      Node node = testNode.getNode();
      waitUntil(node.getCluster().ownMembership()::isMember, TIMEOUT);

      assertThat(node.isReady()).isFalse();
      assertThatThrownBy(node::getServe)
          .hasMessage("node node is restoring its shards")
          .extracting(failure -> RequestException.from(failure).code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
      assertThatThrownBy(node::getIngest).hasMessageContaining("restoring");

      testNode.setInterceptor((_, _) -> {});
      waitUntil(node::isReady, TIMEOUT);
      assertThat(node.getServe().isCaughtUp()).isTrue();
      node.getIngest().checkBacklog();
    }
  }
}
