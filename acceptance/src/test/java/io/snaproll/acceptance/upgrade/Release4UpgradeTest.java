package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** From the real release 4, whose {@code bin/snaproll} the property names, to this build. */
@EnabledIfSystemProperty(named = Release4UpgradeTest.RELEASE_4_PROPERTY, matches = ".+")
class Release4UpgradeTest extends RollingUpgradeContract {
  static final String RELEASE_4_PROPERTY = "snaproll.release4";

  Release4UpgradeTest() {
    super(Path.of(System.getProperty(RELEASE_4_PROPERTY)));
  }

  @Override
  NextRelease prepareNextRelease() {
    return new NextRelease(Launcher.SCRIPT, 5);
  }

  /** Each release plans a join that the other one runs too. The final verify compares both. */
  @Override
  void useBothReleases() {
    for (int index = 0; index < 2; index++) {
      ApiClient client = cluster.getClient(index);
      String name = "refunded_" + index;
      changeSchema(
          client,
          ("CREATE MATERIALIZED VIEW %s AS SELECT o.seller_id, COUNT(DISTINCT order_id) AS n"
                  + " FROM refunds r JOIN orders o USING (order_id) GROUP BY 1")
              .formatted(name));
      waitUntil(name + " is ready", () -> client.queryRollup(name + "?limit=1").status() == 200);
    }
  }
}
