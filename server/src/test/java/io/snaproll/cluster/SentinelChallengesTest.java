package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.store.BoundStore.Lookup;
import io.snaproll.store.PeerStores.Presence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SentinelChallengesTest {
  private final LocalTransport.Network network = new LocalTransport.Network();
  private final ManualTimers environment = new ManualTimers();

  private enum Peer {
    FINDS,
    LACKS,
    FINDS_AFTER_GAP,
    LACKS_AFTER_GAP,
    SILENT,
    RESTARTED_AND_LACKS,
    ON_OLDER_COPY
  }

  @ParameterizedTest
  @CsvSource({
    "FINDS SILENT, FOUND, false",
    "LACKS_AFTER_GAP FINDS, FOUND, false",
    "FINDS_AFTER_GAP FINDS_AFTER_GAP, FOUND, false",
    "FINDS_AFTER_GAP LACKS, MISSING, false",
    "LACKS_AFTER_GAP FINDS_AFTER_GAP, MISSING, false",
    "RESTARTED_AND_LACKS, MISSING, false",
    "LACKS SILENT, MISSING, true",
    "FINDS_AFTER_GAP SILENT, UNKNOWN, true",
    "SILENT, UNKNOWN, true",
    "ON_OLDER_COPY, UNKNOWN, true"
  })
  void combinesTheAnswersOfThePeers(String names, Presence expected, boolean waitsForTimeout) {
    List<Member> members = new ArrayList<>();
    List<Member> onOlderCopy = new ArrayList<>();
    for (String name : List.of(names.split(" "))) {
      Peer peer = Peer.valueOf(name);
      Member member = createMember(members.size() + 1, 1);
      members.add(member);
      if (peer == Peer.ON_OLDER_COPY) {
        onOlderCopy.add(member);
      }
      if (peer != Peer.SILENT) {
        Lookup lookup = new Lookup(name.startsWith("FINDS"), name.endsWith("GAP"));
        Member process = createMember(member.port(), peer == Peer.RESTARTED_AND_LACKS ? 2 : 1);
        var _ = startProcess(process, List.of(), List.of(), lookup);
      }
    }

    CompletableFuture<Presence> result =
        startProcess(createMember(0, 1), members, onOlderCopy, new Lookup(true, true))
            .findSentinel("key");

    for (int i = 0; waitsForTimeout && i < SentinelChallenges.MAX_SEND_COUNT; i++) {
      assertThat(result).isNotDone();
      environment.timers.remove().run();
    }
    assertThat(result).isCompletedWithValue(expected);
  }

  private SentinelChallenges startProcess(
      Member self, List<Member> peers, List<Member> onOlderCopy, Lookup lookup) {
    return new SentinelChallenges(
        environment,
        network.connect(self),
        () -> peers,
        onOlderCopy::contains,
        _ -> CompletableFuture.completedFuture(lookup));
  }

  private static Member createMember(int port, long incarnation) {
    return new Member("n" + port, incarnation, "local", port, List.of(Member.Role.values()));
  }

  private static final class ManualTimers implements Environment {
    final Queue<Runnable> timers = new ArrayDeque<>();

    @Override
    public long currentTimeMillis() {
      return 0;
    }

    @Override
    public long monotonicMillis() {
      return 0;
    }

    @Override
    public long nextRandomLong() {
      return 0;
    }

    @Override
    public int processorCount() {
      return 1;
    }

    @Override
    public Executor createExecutor(String name, int threadCount) {
      return MoreExecutors.newSequentialExecutor(Runnable::run);
    }

    @Override
    public void schedule(long delayMillis, Executor executor, Runnable task) {
      timers.add(() -> executor.execute(task));
    }
  }
}
