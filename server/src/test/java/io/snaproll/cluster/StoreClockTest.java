package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lone node restarts on a store that has its own clock, as S3 and NFS do. */
class StoreClockTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Each value is the number of days by which a time is ahead of the machine's clock. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the node is ahead, 2, 0, 0, 0",
    "the store is ahead, 0, 0, 2, 0",
    "real downtime, 2, 0, 2, 2",
    "real downtime on a store that was always behind, 2, -2, 0, 2"
  })
  void commitTimeIsRight(
      String description,
      long nodeDays,
      long modifiedDays,
      long storeDays,
      long expectedDays,
      @TempDir Path directory)
      throws Exception {
    ObjectStore store = DirectoryStore.create(directory);
    Lake.create(store, LakeConfigs.create(1));
    long lastTimeMillis = runNode(store, 0);
    ObjectStore.Times times =
        new ObjectStore.Times(
            lastTimeMillis + modifiedDays * DAY_MILLIS,
            System.currentTimeMillis() + storeDays * DAY_MILLIS);
    ObjectStore storeWithClock =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("readTimes") ? times : method.invoke(store, arguments));

    long timeMillis = runNode(storeWithClock, nodeDays * DAY_MILLIS);

    assertThat(Math.round((double) (timeMillis - lastTimeMillis) / DAY_MILLIS))
        .as(description)
        .isEqualTo(expectedDays);
  }

  /** The node reads the same times as in the case "the store is ahead". */
  @Test
  @ExpectedFailure("the node is behind")
  void commitTimeIsRightWhenTheNodeIsBehindAfterADowntime(@TempDir Path directory)
      throws Exception {
    commitTimeIsRight("the node is behind", 0, 0, 2, 2, directory);
  }

  /** Returns the commit time of the node's last entry. */
  private static long runNode(ObjectStore store, long errorMillis) throws Exception {
    Member self = new Member("node", System.nanoTime(), "local", 0, List.of(Member.Role.values()));
    try (SystemEnvironment system = new SystemEnvironment(Throwable::printStackTrace)) {
      Environment environment =
          Reflection.newProxy(
              Environment.class,
              (_, method, arguments) ->
                  method.getName().equals("currentTimeMillis")
                      ? (Object) (System.currentTimeMillis() + errorMillis)
                      : method.invoke(system, arguments));
      Cluster node =
          new Cluster(
              environment, new LocalTransport.Network().connect(self), Lake.open(store), self);
      node.start();
      LocalCluster.waitUntil(node.ownMembership()::isMember, LocalCluster.TIMEOUT);
      return node.state().getLatest().commitTimeMillis();
    }
  }
}
