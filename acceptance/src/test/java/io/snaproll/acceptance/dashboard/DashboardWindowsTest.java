package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More visible pages than the six HTTP/1.1 connections that a browser has to one host. */
class DashboardWindowsTest {
  private static final int WINDOW_COUNT = 7;

  @Test
  void visiblePagesDoNotBlockEachOther() {
    try (Browser browser = new Browser();
        Cluster cluster = Cluster.builder("dashboard-windows").addNodes(1).startCluster()) {
      ApiClient client = cluster.getClient(0);
      commitOrders(client, formatOrder("a", 1, 42, 100));
      List<String> handles = new ArrayList<>();
      for (int index = 0; index < WINDOW_COUNT; index++) {
        handles.add(browser.openWindow());
        browser.openUrl(
            client.getUrl() + "/?currency=USD&range=custom&from=2027-01-01&to=2027-01-31");
        browser.waitUntilTextIs("#orders", "1");
        waitUntil(
            "at most one page holds a connection",
            () -> readMetric(client, "snaproll_subscriptions ") <= 1);
      }

      commitOrders(client, formatOrder("b", 1, 42, 100));

      for (String handle : handles) {
        browser.switchToWindow(handle);
        browser.waitUntilTextIs("#freshness-label, #orders", "Live\n2");
        assertThat(browser.runScript("return document.hidden")).isEqualTo(false);
      }
    }
  }
}
