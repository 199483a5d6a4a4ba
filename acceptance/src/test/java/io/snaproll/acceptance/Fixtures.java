package io.snaproll.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.workload.Workload;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/** Marketplace events and assertions shared by the black-box tests. */
public final class Fixtures {
  public static final String ORDERS_PATH = "/v1/tables/orders/events";
  public static final String NOON = "2027-01-05T12:00:00Z";

  /** For {@link #changeSchema}. No node has the connection, so the source keeps copying. */
  public static final String UNCONNECTED_SOURCE_DDL =
      "CREATE TABLE followed (id BIGINT PRIMARY KEY, v BIGINT NOT NULL)"
          + " WITH (version_column = \\u0027v\\u0027);"
          + "CREATE SOURCE shop FROM MYSQL CONNECTION absent FOR TABLES (followed)";

  private static final AtomicLong NEXT_SELLER_ID = new AtomicLong(1_000_000);
  private static final Map<Integer, String> ERROR_CODES =
      Map.of(
          400,
          "invalid_request",
          401,
          "unauthenticated",
          403,
          "forbidden",
          404,
          "not_found",
          409,
          "conflict",
          410,
          "snapshot_expired",
          413,
          "too_large",
          422,
          "unprocessable",
          429,
          "overloaded",
          503,
          "unavailable");

  private Fixtures() {}

  /** Returns a seller that no other test uses, so that tests can share a cluster. */
  public static long allocateSellerId() {
    return NEXT_SELLER_ID.incrementAndGet();
  }

  /** Replaces single quotes with double quotes, which keeps JSON literals readable. */
  @FormatMethod
  public static String formatJson(String template, Object... arguments) {
    return template.formatted(arguments).replace('\'', '"');
  }

  public static String formatOrder(String orderId, long version, long sellerId, long amountCents) {
    return formatOrder(orderId, version, sellerId, NOON, "USD", amountCents, 0);
  }

  public static String formatOrder(
      String orderId,
      long version,
      long sellerId,
      String time,
      String currency,
      long amountCents,
      long refundCents) {
    return formatJson(
        "{'order_id':'%s','version':%d,'seller_id':%d,'order_time':'%s','currency':'%s',"
            + "'status':'placed','amount_cents':%d,'refund_cents':%d}\n",
        orderId, version, sellerId, time, currency, amountCents, refundCents);
  }

  public static String formatDelete(String orderId, long version) {
    return formatJson("{'order_id':'%s','version':%d,'_deleted':true}\n", orderId, version);
  }

  /** Returns a line for {@code POST /v1/events}; {@code reason} is a JSON value. */
  public static String formatRefund(
      String refundId, long sellerId, String time, String reason, long amountCents) {
    return formatJson(
        "{'_table':'refunds','refund_id':'%s','version':1,'order_id':'o','seller_id':%d,"
            + "'refund_time':'%s','currency':'USD','reason':%s,'amount_cents':%d}\n",
        refundId, sellerId, time, reason, amountCents);
  }

  public static String createToken(Path secretFile, String... options) {
    List<Object> arguments = new ArrayList<>(List.of("token", "--secret-file", secretFile));
    arguments.addAll(List.of(options));
    Launcher.Result result = Launcher.runCommand(arguments.toArray());
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.standardOutput().strip();
  }

  public static String createSellerToken(Path secretFile, long sellerId) {
    return createToken(secretFile, "--role=seller", "--filter=seller_id=" + sellerId);
  }

  /** Applies {@code ddl}, which has no quotes, and returns the schema's new version. */
  public static int changeSchema(ApiClient admin, String ddl) {
    String body = formatJson("{'base_version':%d,'ddl':'%s'}", fetchSchemaVersion(admin), ddl);
    return admin.sendWithRetries("POST", "/v1/schema", body).getField("version").intValue();
  }

  public static int fetchSchemaVersion(ApiClient admin) {
    return admin.getPath("/v1/schema").getField("version").intValue();
  }

  public static long commitOrders(ApiClient client, String... lines) {
    return client.postEvents(ORDERS_PATH, String.join("", lines)).getSnapshotId();
  }

  /** Reads one seller's totals by currency; {@code selector} chooses the snapshot. */
  public static Response querySellerTotal(ApiClient client, long sellerId, String selector) {
    return client.queryRollup(
        "seller_daily_revenue?group_by=currency&seller_id=%d&%s".formatted(sellerId, selector));
  }

  /** Returns the sum of the samples whose name and labels begin with {@code prefix}. */
  public static long readMetric(ApiClient client, String prefix) {
    return client
        .getPath("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Asserts a total of USD orders without refunds; {@code orderCount} 0 means no row. */
  public static void assertTotal(Response response, int orderCount, long cents) {
    assertRows(
        response,
        orderCount == 0 ? "[]" : "[['USD',%d,%d,0,%d]]".formatted(orderCount, cents, cents));
  }

  public static void assertRows(Response response, String expectedRows) {
    assertThat(response.getRows()).isEqualTo(expectedRows.replace('\'', '"'));
  }

  /** Asserts an RFC 9457 problem with the code of {@code status}. */
  public static void assertProblem(Response response, int status, String... detailFragments) {
    assertThat(response.status()).as("%s", response).isEqualTo(status);
    assertThat(response.getHeader("Content-Type")).startsWith("application/problem+json");
    JsonNode problem = response.parseJson();
    assertThat(problem.path("code").asString()).isEqualTo(ERROR_CODES.get(status));
    assertThat(problem.path("detail").asString()).isNotBlank();
    for (String fragment : detailFragments) {
      assertThat(problem.path("detail").asString()).contains(fragment);
    }
    if (status == 429 || status == 503) {
      assertThat(response.getHeader("Retry-After")).matches("\\d+");
    }
  }

  public static void assertClean(Workload.Result result) {
    System.out.println(result);
    assertThat(result.isClean()).withFailMessage(result::toString).isTrue();
    assertThat(result.report().statistics().getSessionAnswerCount()).isPositive();
    assertThat(result.report().statistics().getHeldAnswerCount()).isPositive();
  }

  /** Runs {@code setup} in a new in-memory DuckDB and returns the rows of {@code query} as text. */
  public static List<String> queryDuckDb(String setup, String query) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement statement = connection.createStatement()) {
      statement.execute(setup);
      try (ResultSet result = statement.executeQuery(query)) {
        while (result.next()) {
          List<String> values = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            values.add(result.getString(column));
          }
          rows.add(String.join(",", values));
        }
      }
    }
    return rows;
  }
}
