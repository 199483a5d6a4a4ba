package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class Release1GrantTest {
  @Test
  void theViewsOfRelease1KeepTheirAccessUntilRevokedAndNewViewsHaveNone() throws IOException {
    Path secretFile = Launcher.createRunDirectory("release-1-secret").resolve("secret");
    Files.writeString(secretFile, "release-1".repeat(4));
    try (Cluster cluster =
            Release1Lake.createBuilder("release-1-grant")
                .setSecretFile(secretFile)
                .addNodes(1)
                .startCluster();
        ApiClient seller =
            new ApiClient(cluster.getClient(0).getUrl(), createSellerToken(secretFile, 1))) {
      ApiClient admin = cluster.getClient(0);
      assertReadable(
          admin, seller, "seller_daily_revenue", "seller_daily_refunds", "seller_channel_orders");

      changeSchema(
          admin,
          "REVOKE SELECT ON seller_daily_refunds FROM seller; CREATE MATERIALIZED VIEW margins AS"
              + " SELECT seller_id, SUM(amount_cents) AS cents FROM orders GROUP BY 1");
      cluster.killAllNodes();
      cluster.startAllNodes();
      admin.queryRollup("margins").requireStatus(200);
      assertReadable(admin, seller, "seller_daily_revenue", "seller_channel_orders");
      assertProblem(seller.queryRollup("seller_daily_refunds"), 404);
      assertProblem(seller.queryRollup("margins"), 404);
    }
  }

  private static void assertReadable(ApiClient admin, ApiClient seller, String... views) {
    for (String view : views) {
      assertThat(seller.queryRollup(view).getRows())
          .startsWith("[[1,")
          .isEqualTo(admin.queryRollup(view + "?seller_id=1").getRows());
    }
  }
}
