package io.snaproll.cluster;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Member;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.store.DirectoryStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersTest {
  /** An echoed time that stays within the liveness timeout for the whole test. */
  private static final long ECHOED_MILLIS = 3_600_000;

  private final LocalTransport.Network network = new LocalTransport.Network();
  private final Member self = createMember(1);

  @Test
  void heartbeatForAnEarlierProcessAtThisAddressDoesNotEndLiveness(@TempDir Path directory)
      throws Exception {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    try (SystemEnvironment environment = new SystemEnvironment(Throwable::printStackTrace)) {
      LogFollower follower = new Cluster(environment, network.connect(self), lake, self).log();
      ObservedDelays delays = new ObservedDelays(environment::monotonicMillis);
      Peers peers =
          new Peers(
              environment,
              network.connect(self),
              follower,
              new RelayLinks(),
              new LakeWriteMonitor(environment, lake.store(), delays, self),
              delays,
              self);
      Member peer = createMember(2);
      Member lastSender = createMember(3);

      sendHeartbeat(peer, self.incarnation());
      sendHeartbeat(peer, self.incarnation() - 1);
      sendHeartbeat(lastSender, self.incarnation());
      waitUntil(() -> peers.isLive(lastSender), TIMEOUT);

      assertThat(peers.isLive(peer)).isTrue();
    }
  }

  private void sendHeartbeat(Member sender, long recipientIncarnation) {
    network
        .connect(sender)
        .send(
            self,
            new Peers.Heartbeat(
                new ProgressReports.Report(
                    sender.incarnation(),
                    0,
                    true,
                    0,
                    false,
                    Peers.ServeProgress.NONE,
                    Peers.MergeProgress.NONE,
                    OpenTransactions.Summary.NONE),
                0,
                recipientIncarnation,
                ECHOED_MILLIS,
                RelayLinks.Interest.NONE,
                UpstreamSelector.FeedState.HEALTHY,
                new Reachability.Connectivity(null, List.of(), List.of()),
                List.of()));
  }

  private static Member createMember(int index) {
    return new Member("node" + index, index, "local", index, List.of(Member.Role.values()));
  }
}
