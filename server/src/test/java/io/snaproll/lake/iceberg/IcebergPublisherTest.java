package io.snaproll.lake.iceberg;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalTransport;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.TablePurges;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.tool.verify.LakeBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IcebergPublisherTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL)
      WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v AS SELECT id, COUNT(*) AS row_count FROM t GROUP BY 1;
      """;
  private static final String METADATA_PREFIX = "iceberg/t/metadata/";

  private final AtomicLong clockOffsetMillis = new AtomicLong();

  @Test
  void deletesEveryFileOfAVersionAfterTheGracePeriod(@TempDir Path directory) throws Exception {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"version\":1}");
    builder.commitPack();
    Lake lake = builder.lake;
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    try (SystemEnvironment environment = new SystemEnvironment(Throwable::printStackTrace)) {
      Cluster cluster =
          new Cluster(
              addClockOffset(environment), new LocalTransport.Network().connect(self), lake, self);
      cluster.start();
      waitUntil(cluster.ownMembership()::isMember, TIMEOUT);
      IcebergPublisher publisher =
          new IcebergPublisher(cluster.environment(), cluster.lake(), cluster.log());

      for (int version = 1; version <= 10; version++) {
        if (version == 10) {
          assertThat(lake.store().list(METADATA_PREFIX))
              .contains(METADATA_PREFIX + "v1.metadata.json")
              .anyMatch(key -> key.startsWith(METADATA_PREFIX + "v1-"));
          clockOffsetMillis.set(lake.config().replacedFileGraceMillis());
        }
        String tag = "close-" + version;
        commit(cluster, new Command.CreateTag(tag, null));
        waitUntil(() -> cluster.state().findTag(tag) != null, TIMEOUT);
        publisher.publishIfDue();
      }

      assertThat(lake.store().list(METADATA_PREFIX))
          .noneMatch(key -> key.matches(".*/v[12][-.][^/]*"))
          .contains(METADATA_PREFIX + "v3.metadata.json", METADATA_PREFIX + "v10.metadata.json");
    }
  }

  @Test
  void deletesADroppedTableOnlyOnceItIsPurged(@TempDir Path directory) throws Exception {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"version\":1}");
    builder.commitPack();
    Lake lake = builder.lake;
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    try (SystemEnvironment environment = new SystemEnvironment(Throwable::printStackTrace)) {
      Cluster cluster =
          new Cluster(environment, new LocalTransport.Network().connect(self), lake, self);
      cluster.start();
      waitUntil(cluster.ownMembership()::isMember, TIMEOUT);
      IcebergPublisher publisher = new IcebergPublisher(environment, lake, cluster.log());
      SchemaDefinition drop = SchemaDefinition.capture(lake.schema(), "DROP TABLE t CASCADE");
      commit(cluster, Command.ChangeSchema.create(lake.schema(), drop, 1));
      waitUntil(() -> lake.schema().version() == 1, TIMEOUT);
      publisher.publishIfDue();
      assertThat(lake.store().list(METADATA_PREFIX)).isNotEmpty();

      // An empty range of snapshots stands for those that have expired.
      commit(cluster, new Command.PurgeTable(new TablePurges.Purge(0, 0, 0, 0)));
      waitUntil(() -> lake.catalog().getVersions().history().purges().contains(0), TIMEOUT);
      publisher.publishIfDue();
      assertThat(lake.store().list(METADATA_PREFIX)).isEmpty();
    }
  }

  @Test
  void omitsTheTagsOfAnEarlierTableOfTheSameName(@TempDir Path directory) throws Exception {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"version\":1}");
    builder.commitPack();
    Lake lake = builder.lake;
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    try (SystemEnvironment environment = new SystemEnvironment(Throwable::printStackTrace)) {
      Cluster cluster =
          new Cluster(environment, new LocalTransport.Network().connect(self), lake, self);
      cluster.start();
      waitUntil(cluster.ownMembership()::isMember, TIMEOUT);
      commit(cluster, new Command.CreateTag("before", null));
      SchemaDefinition change =
          SchemaDefinition.capture(lake.schema(), "DROP TABLE t CASCADE;" + DDL);
      commit(cluster, Command.ChangeSchema.create(lake.schema(), change, 1));
      commit(cluster, new Command.CreateTag("after", null));

      new IcebergPublisher(environment, lake, cluster.log()).publishIfDue();

      Path metadata = directory.resolve(METADATA_PREFIX + "v1.metadata.json");
      assertThat(Json.MAPPER.readTree(metadata).path("refs").propertyNames())
          .containsExactlyInAnyOrder("main", "after");
    }
  }

  private Environment addClockOffset(Environment environment) {
    return Reflection.newProxy(
        Environment.class,
        (_, method, arguments) ->
            method.getName().equals("monotonicMillis")
                ? environment.monotonicMillis() + clockOffsetMillis.get()
                : method.invoke(environment, arguments));
  }
}
