package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.FeatureLevelRange;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.lake.Proposal;
import io.snaproll.store.DirectoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverMonitorTest {
  private static final Member OLD_LEADER =
      new Member("old", 99, "local", 99, List.of(Member.Role.values()));

  /** The old leader's entries set no rules, which leaves the lake at feature level 1. */
  @Test
  void replacesALeaderOfAnEarlierReleaseThatKeepsAppending(@TempDir Path directory)
      throws Exception {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    CommitLog log = new CommitLog(lake);
    log.tryAppend(
        new LogEntry(
            1,
            0,
            0,
            List.of(
                new Proposal(1, 0, new Command.ClaimLeadership(OLD_LEADER)),
                new Proposal(2, 0, new Command.AddMember(OLD_LEADER)))));
    ExecutorService executor = Executors.newSingleThreadExecutor();
    var _ =
        executor.submit(
            () -> {
              for (long id = 2; log.tryAppend(new LogEntry(id, id, id, List.of())); id++) {
                Thread.sleep(20);
              }
              return null;
            });

    try (LocalCluster cluster = new LocalCluster()) {
      Cluster node = cluster.startNode(lake);

      assertThat(node.ownMembership().isLeader()).isTrue();
      assertThat(node.state().getRules().featureLevel())
          .isEqualTo(FeatureLevelRange.SUPPORTED.max());
    } finally {
      executor.shutdownNow();
      executor.close();
    }
  }
}
