package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.dashboard.SchemaChanges.applyDdl;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.Keys;

/** A page shows only what its answer has, while the schema changes under it. */
class DashboardSchemaTest {
  private static final String REVENUE = "seller_daily_revenue";
  private static final String REFUNDS = "seller_daily_refunds";
  private static final String MARCH = "&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARCH_NOON = "2026-03-05T12:00:00Z";
  private static final String SELLER_PATH = "/?view=seller&seller=42&currency=USD" + MARCH;
  private static final String FINANCE_PATH = "/?view=finance&range=all";
  private static final String REFUNDS_PATH =
      "/?view=explore&rollup=" + REFUNDS + "&filter.currency=USD";
  private static final String EXPLORE_ROWS = "#explore-table tbody tr";
  private static final String FINANCE_ROWS = "#finance-table tr";
  private static final String USUAL_TOTALS =
      "Currency Orders Gross Refunded Net Refunds paid\nUSD 1 $42.00 $7.00 $35.00 $7.00";

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static ApiClient admin;
  private static Path secretFile;
  private static String analystToken;

  private final Set<String> changedViewNames = new HashSet<>();

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    secretFile = Launcher.createRunDirectory("schema-secret").resolve("secret");
    Files.writeString(secretFile, "schema".repeat(8));
    cluster =
        Cluster.builder("dashboard-schema").setSecretFile(secretFile).addNodes(1).startCluster();
    admin = cluster.getClient(0);
    analystToken = createToken(secretFile, "--role=analyst");
    admin
        .postEvents(
            "/v1/events",
            formatRefund("r1", 42, MARCH_NOON, "'late'", 200)
                + formatRefund("r2", 42, MARCH_NOON, "'damaged'", 500))
        .requireStatus(200);
    long snapshotId = commitOrders(admin, formatOrder("a", 1, 42, MARCH_NOON, "USD", 4_200, 700));
    admin.queryRollup(REVENUE + "?min_snapshot=" + snapshotId).requireStatus(200);
  }

  @BeforeEach
  void resetTab() {
    browser.resetTab();
  }

  @AfterEach
  void restoreViews(TestInfo test) throws IOException {
    browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
    for (String viewName : changedViewNames) {
      SchemaChanges.replaceView(admin, viewName, definition -> definition);
    }
    browser.assertCleanConsole();
  }

  @Test
  void aFilterGroupOrMeasureThatTheViewLacksGivesAMessage() throws IOException {
    openAsAnalyst(REFUNDS_PATH + "&group=day&measure=refund_cents&filter.reason=late");
    browser.waitUntilTextIs(EXPLORE_ROWS, "2026-03-05 1 200");

    replaceView(REFUNDS, "reason,", "reason AS refund_reason,");

    browser.waitUntilTextContains("#failure", "has no filter “reason”");
    assertThat(browser.readTexts(EXPLORE_ROWS)).isEmpty();
    assertThat(browser.readText("#freshness-label")).isEqualTo("No data");
    browser.saveScreenshot("missing-filter");
    browser.findElement("#apply-filters").click();
    browser.waitUntilTextIs(EXPLORE_ROWS, "2026-03-05 2 700");

    browser.openUrl(admin.getUrl() + REFUNDS_PATH + "&group=reason&measure=refund_cents");
    browser.waitUntilTextContains("#failure", "has no dimension “reason”");
    browser.openUrl(admin.getUrl() + REFUNDS_PATH + "&measure=paid_cents");
    browser.waitUntilTextContains("#failure", "has no numeric measure “paid_cents”");
    browser.selectOption("measure", "refund_cents");
    browser.waitUntilTextIs(EXPLORE_ROWS, "2026-03-05 2 700");
  }

  @Test
  void aChartedMeasureThatIsRenamedIsNeverDrawn() throws IOException {
    openAsAnalyst(REFUNDS_PATH + "&group=day&measure=refund_cents");
    browser.waitUntilTextIs(EXPLORE_ROWS, "2026-03-05 2 700");

    replaceView(REFUNDS, "AS refund_cents", "AS paid_cents");

    browser.waitUntilTextContains("#failure", "has no numeric measure “refund_cents”");
    assertThat(browser.readTexts("#explore-chart")).isEmpty();
  }

  @Test
  void aRenamedOrRetypedMeasureIsNeverShownAsZero() throws IOException {
    openAsAnalyst(SELLER_PATH);
    browser.waitUntilTextIs("#net", "$35.00");
    recordTexts("revenue-section");

    replaceView(REVENUE, "AS net_cents", "AS net");
    browser.waitUntilTextContains("#failure", "has no column “net_cents”");
    assertThat(browser.readTexts("#net")).isEmpty();
    replaceView(REVENUE, "amount_cents - refund_cents", "amount_cents * 0.5");
    browser.waitUntilTextContains("#failure", "has a value that is not an integer");

    assertThat(browser.readTexts("#net")).isEmpty();
    assertThat(readRecordedTexts()).doesNotContain("NaN", "Net revenue $0.00");
  }

  @Test
  void aRenamedMeasureOfTheRefundsLeavesTheRestOfThePage() throws IOException {
    openAsAnalyst(SELLER_PATH);
    browser.waitUntilTextContains("#reason-table", "damaged 1 $5.00");
    recordTexts("revenue-section");

    replaceView(REFUNDS, "AS refund_count", "AS payment_count");

    browser.waitUntilTextContains("#reason-table", "has no column “refund_count”");
    assertThat(browser.readTexts("#freshness-label, #net")).containsExactly("Live", "$35.00");
    assertThat(readRecordedTexts()).doesNotContain("NaN");
  }

  @Test
  void aMeasureWithoutAValueForThePagesGroupsIsNotRead() throws IOException {
    replaceView(
        REVENUE, "AS net_cents", "AS net_cents, MAX(amount_cents) - MIN(amount_cents) AS spread");

    openAsAnalyst(SELLER_PATH);
    browser.waitUntilTextIs("#net", "$35.00");
    browser.openUrl(admin.getUrl() + FINANCE_PATH);
    browser.waitUntilTextIs(FINANCE_ROWS, USUAL_TOTALS);
  }

  @Test
  void aSumOfNoValuesLeavesTheOtherFigures() throws IOException {
    replaceView(REVENUE, "SUM(refund_cents)", "SUM(NULLIF(refund_cents, 700))");

    openAsAnalyst("/?view=marketplace&currency=USD" + MARCH);
    browser.waitUntilTextIs("#net, #refunded", "$35.00\n–");
    browser.openUrl(admin.getUrl() + SELLER_PATH);
    browser.waitUntilTextIs("#net, #refunded", "$35.00\n–");
    browser.findElement("summary").click();
    browser.waitUntilTextIs("#day-table tbody tr", "Mar 5, 2026 1 $42.00 – $35.00");
    browser.openUrl(admin.getUrl() + FINANCE_PATH);
    browser.waitUntilTextContains(FINANCE_ROWS, "USD 1 $42.00 – $35.00 $7.00");
  }

  @Test
  void aRefusalIsNotShownForAnotherSelection() throws IOException {
    // Only seller 42 has refunds, whose product overflows.
    replaceView(
        REFUNDS,
        "AS refund_count",
        "AS refund_count, SUM(amount_cents)::BIGINT * 100000000000000000 AS scaled");
    commitOrders(admin, formatOrder("b", 1, 43, MARCH_NOON, "USD", 100, 0));
    try {
      openAsAnalyst(SELLER_PATH);
      browser.waitUntilTextContains("#reason-table", "status 409");

      browser.findElement("#seller").sendKeys(Keys.END, Keys.BACK_SPACE, "3", Keys.ENTER);

      browser.waitUntilTextIs("#net", "$1.00");
      assertThat(browser.readText("#reason-table")).contains("No refunds in this range");
    } finally {
      commitOrders(
          admin, formatOrder("b", 2, 43, MARCH_NOON, "USD", 100, 0).replace("placed", "cancelled"));
    }
  }

  @Test
  void financeHasTheExactMeasuresOfAViewWithARenamedOneAndARatio() throws IOException {
    replaceView(REVENUE, "AS net_cents", "AS net, SUM(amount_cents) / COUNT(*) AS mean_cents");

    openAsAnalyst(FINANCE_PATH);

    browser.waitUntilTextContains(FINANCE_ROWS, "USD 1 $42.00 $7.00 3,500 $7.00");
  }

  @Test
  void financeHasTheColumnsOfItsSnapshot() throws IOException {
    createTag("usual");
    openAsAnalyst(FINANCE_PATH);
    browser.waitUntilTextIs(FINANCE_ROWS, USUAL_TOTALS);
    recordTexts("finance-section");
    String renamedTotals =
        "Currency Orders Gross Refunded net Refunds paid\nUSD 1 $42.00 $7.00 3,500 $7.00";

    replaceView(REVENUE, "AS net_cents", "AS net");
    browser.waitUntilTextIs(FINANCE_ROWS, renamedTotals);
    createTag("renamed");
    browser.selectOption("tag", "usual");
    browser.waitUntilTextIs(FINANCE_ROWS, USUAL_TOTALS);

    SchemaChanges.replaceView(admin, REVENUE, definition -> definition);
    changedViewNames.clear();
    browser.waitUntilTextContains("#tag-table", "renamed");
    browser.selectOption("tag", "renamed");
    browser.waitUntilTextIs(FINANCE_ROWS, renamedTotals);
    assertThat(readRecordedTexts()).doesNotContain("$0.00");
  }

  @Test
  void aTagKeepsViewsThatWereRenamedDroppedOrReplaced() throws IOException {
    createTag("before");
    replaceView(REFUNDS, "reason,", "reason AS refund_reason,");
    openAsAnalyst(FINANCE_PATH + "&tag=before");
    browser.waitUntilTextIs(FINANCE_ROWS, USUAL_TOTALS);

    applyDdl(admin, "ALTER MATERIALIZED VIEW seller_daily_revenue RENAME TO revenue");
    try {
      applyDdl(admin, "DROP MATERIALIZED VIEW seller_daily_refunds");
      browser.openUrl(browser.getUrl());
      browser.waitUntilTextIs(FINANCE_ROWS, USUAL_TOTALS);
      browser.selectOption("tag", "");
      browser.waitUntilTextIs("#finance-placeholder", "This lake has no view “" + REVENUE + "”.");
    } finally {
      applyDdl(admin, "ALTER MATERIALIZED VIEW revenue RENAME TO seller_daily_revenue");
    }
  }

  @Test
  void aTagWithoutRefundsDoesNotHideThoseOfALaterTag() throws IOException {
    applyDdl(admin, "DROP MATERIALIZED VIEW seller_daily_refunds");
    createTag("early");
    SchemaChanges.replaceView(admin, REFUNDS, definition -> definition);
    createTag("late");
    openAsAnalyst(FINANCE_PATH + "&tag=early");
    browser.waitUntilTextContains(FINANCE_ROWS, "USD 1 $42.00 $7.00 $35.00 –");
    String earlyText = browser.readText("#finance-figures");

    browser.selectOption("tag", "late");

    browser.waitUntilTextIs("#freshness-label", "Tag late");
    assertThat(browser.readText(FINANCE_ROWS)).isEqualTo(USUAL_TOTALS);
    assertThat(earlyText).contains("The tag “early” has no view “" + REFUNDS + "”");
  }

  @Test
  void aSellerIsNotToldThatARenamedViewLacksItsGrant() {
    browser.openUrl(admin.getUrl() + SELLER_PATH);
    browser.signIn(createSellerToken(secretFile, 42));
    browser.waitUntilTextIs("#net", "$35.00");

    applyDdl(admin, "ALTER MATERIALIZED VIEW seller_daily_revenue RENAME TO revenue");
    try {
      browser.waitUntilTextContains("#failure", "was renamed or dropped, or is not granted");
    } finally {
      applyDdl(admin, "ALTER MATERIALIZED VIEW revenue RENAME TO seller_daily_revenue");
    }
    browser.waitUntilTextIs("#net", "$35.00");
  }

  private void replaceView(String viewName, String oldText, String newText) throws IOException {
    changedViewNames.add(viewName);
    SchemaChanges.replaceView(admin, viewName, definition -> definition.replace(oldText, newText));
  }

  private static void createTag(String name) {
    admin.sendWithRetries("PUT", "/v1/tags/" + name, "{}").requireStatus(201);
  }

  /** Records the element's text after each change, so that a transient figure is seen too. */
  private static void recordTexts(String elementId) {
    browser.runScript(
        """
        window.recordedTexts = "";
        const element = document.getElementById(arguments[0]);
        new MutationObserver(() => recordedTexts += element.textContent.replace(/\\s+/g, " "))
          .observe(element, {childList: true, subtree: true});
        """,
        elementId);
  }

  private static String readRecordedTexts() {
    return (String) browser.runScript("return recordedTexts");
  }

  private static void openAsAnalyst(String path) {
    browser.openUrl(admin.getUrl() + path);
    browser.signIn(analystToken);
  }
}
