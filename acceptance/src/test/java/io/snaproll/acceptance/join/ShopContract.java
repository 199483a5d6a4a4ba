package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;

/** Tests on a lake of the {@link Shop}, all of whose answers are compared with PostgreSQL. */
abstract class ShopContract {
  @AutoClose final PostgresDatabase postgres = ReferenceServer.startServer();
  final JoinHistory history = new JoinHistory(Shop.TABLES);

  /** Snapshots expire after 3 s, so checkpoints and change logs expire within a test. */
  static Cluster.Builder createBuilder(String name) {
    return Cluster.builder(name)
        .setSchema(JoinClient.writeSchemaFile(Shop.TABLES, Shop.VIEWS))
        .setRetention(Duration.ofSeconds(3))
        .enableFrequentMaintenance()
        .addInitArguments("--shards", 8);
  }

  /** Reads each view once more, and runs {@code verify}. */
  static void verifyViews(Cluster cluster, JoinClient client) {
    Shop.VIEWS.forEach(view -> client.readLatest(view.selectAllGroups()));
    Launcher.Result verification = cluster.runVerify();
    assertThat(verification.exitCode()).as("%s", verification).isZero();
    Shop.VIEWS.forEach(
        view -> assertThat(verification.getOutput()).contains(view.name() + ": comparing"));
    cluster.requireRunning();
  }

  @AfterEach
  void assertAnswers() throws SQLException {
    JoinHistory.Counts counts = history.assertAnswers(postgres);
    System.out.println(getClass().getSimpleName() + " " + counts);
    assertThat(counts.nonEmptyAnswerCount()).isPositive();
  }
}
