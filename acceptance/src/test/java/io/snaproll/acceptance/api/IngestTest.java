package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class IngestTest {
  private static final Map<String, String> CSV_HEADERS = Map.of("Content-Type", "text/csv");
  private static final String CSV_HEADER_ROW =
      "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n";

  @AutoClose private static Cluster cluster;

  private final ApiClient client = cluster.getClient(0);
  private final long sellerId = allocateSellerId();
  private final String orderId = "order-" + sellerId;

  @BeforeAll
  static void startCluster() {
    cluster = Cluster.builder("ingest").addNodes(2).startCluster();
  }

  @Test
  void commitsAllRowsInOneSnapshotAndCountsStaleOnes() {
    Response response =
        client.postEvents(
            ORDERS_PATH,
            formatOrder(orderId, 2, sellerId, 100)
                + formatOrder(orderId, 1, sellerId, 7)
                + formatOrder(orderId + "b", 1, sellerId, 20));
    assertThat(response.getField("row_count").intValue()).isEqualTo(3);
    long snapshotId = response.getSnapshotId();
    assertTotal(querySellerTotal(cluster.getClient(1), sellerId, "snapshot=" + snapshotId), 2, 120);
    assertTotal(querySellerTotal(client, sellerId, "snapshot=" + (snapshotId - 1)), 0, 0);
  }

  static Stream<Arguments> listInvalidRows() {
    String amount = "'amount_cents':5";
    return Stream.of(
        arguments(amount + ",", "", List.of("amount_cents")),
        arguments(amount, "'amount_cents':null", List.of("amount_cents", "null")),
        arguments(amount, amount + ",'colour':'red'", List.of("colour")),
        arguments(amount, amount + ",'amount_cents':6", List.of("amount_cents")),
        arguments(amount, "'amount_cents':19.99", List.of("amount_cents", "19.99")),
        arguments(amount, "'amount_cents':1e-2", List.of("amount_cents", "1e-2")),
        arguments(amount, "'amount_cents':'abc'", List.of("amount_cents", "abc")),
        arguments(amount, "'amount_cents':true", List.of("amount_cents", "true")),
        arguments(amount, "'amount_cents':[1]", List.of("amount_cents")),
        arguments(
            amount,
            "'amount_cents':9223372036854775808",
            List.of("amount_cents", "9223372036854775808")),
        arguments(
            amount + ",'refund_cents':0",
            "'amount_cents':9223372036854775807,'refund_cents':-1",
            List.of("_cents")),
        arguments(NOON, "2027-01-05T12:00:00", List.of("order_time", "2027-01-05T12:00:00")),
        arguments(NOON, "2027-02-30T12:00:00Z", List.of("order_time", "2027-02-30")),
        arguments(NOON, "2027-01-05T12:00:00.1234567Z", List.of("order_time", "1234567")),
        arguments(NOON, "0000-12-31T12:00:00Z", List.of("order_time", "0000-12-31")),
        arguments(NOON, "+10000-01-01T12:00:00Z", List.of("order_time", "10000-01-01")),
        arguments("'placed'", "'shipped'", List.of("status", "shipped")),
        arguments("'order_id':'bad',", "", List.of("order_id")),
        arguments("'version':1,", "'_deleted':true,", List.of("version")),
        arguments(amount, amount + ",'_deleted':'maybe'", List.of("_deleted", "maybe")),
        arguments("}", "", List.of()),
        arguments("{", "[", List.of()));
  }

  @ParameterizedTest(name = "{0} -> {1}")
  @MethodSource("listInvalidRows")
  void rejectsTheWholeRequestForOneInvalidRow(
      String original, String replacement, List<String> detailFragments) {
    String validRow = formatOrder("bad", 1, sellerId, 5);
    String invalidRow =
        validRow.replace(original.replace('\'', '"'), replacement.replace('\'', '"'));
    assertThat(invalidRow).isNotEqualTo(validRow);
    Response response =
        client.postEvents(
            ORDERS_PATH, formatOrder(orderId, 1, sellerId, 100).repeat(2) + invalidRow);
    assertProblem(response, 400, detailFragments.toArray(String[]::new));
    assertThat(response.body()).containsPattern("(?i)line\\W{1,3}3\\b");
    assertCurrentTotal(0, 0);
  }

  @Test
  void rejectsInvalidUtf8() {
    byte[] body = formatOrder("\u00ff", 1, sellerId, 5).getBytes(ISO_8859_1);
    assertProblem(postBytes(body, Map.of("Content-Type", ApiClient.JSON_LINES)), 400);
    assertCurrentTotal(0, 0);
  }

  @Test
  void rejectsAnUnknownTable() {
    String row = formatOrder(orderId, 1, sellerId, 5);
    assertProblem(client.postEvents("/v1/tables/invoices/events", row), 404, "invoices");
  }

  @Test
  void acceptsOffsetsMicrosecondsAndTheFirstAndLastYear() {
    long snapshotId =
        commitOrders(
            client,
            formatOrder(orderId + "a", 1, sellerId, "0001-01-01T00:00:00Z", "USD", 1, 0),
            formatOrder(orderId + "b", 1, sellerId, "1969-12-31T23:59:59.999999Z", "USD", 2, 0),
            formatOrder(orderId + "c", 1, sellerId, "2027-01-05T23:30:00-01:00", "USD", 3, 0),
            formatOrder(orderId + "d", 1, sellerId, "9999-12-31T23:59:59.999999Z", "USD", 4, 0));
    assertRows(
        client.queryRollup(
            "seller_daily_revenue?group_by=day&currency=USD&seller_id=%d&min_snapshot=%d"
                .formatted(sellerId, snapshotId)),
        "[['0001-01-01',1,1,0,1],['1969-12-31',1,2,0,2],['2027-01-06',1,3,0,3],['9999-12-31',1,4,0,4]]");
  }

  @Test
  void treatsEscapedAndLiteralSpellingsOfAKeyAsOne() {
    commitOrders(client, formatOrder(orderId + "é😀", 1, sellerId, 5));
    commitOrders(client, formatOrder(orderId + "\\u00e9\\ud83d\\ude00", 2, sellerId, 9).strip());
    assertCurrentTotal(1, 9);
  }

  @Test
  void writesSeveralTablesAtomically() {
    long snapshotId = client.postEvents("/v1/events", formatOrderAndRefund()).getSnapshotId();
    String query = "seller_daily_refunds?group_by=currency&seller_id=" + sellerId + "&snapshot=";
    assertRows(client.queryRollup(query + snapshotId), "[['USD',1,30]]");
    assertRows(client.queryRollup(query + (snapshotId - 1)), "[]");
    assertTotal(querySellerTotal(client, sellerId, "snapshot=" + snapshotId), 1, 100);
    assertTotal(querySellerTotal(client, sellerId, "snapshot=" + (snapshotId - 1)), 0, 0);
  }

  @Test
  void writesNoTableIfOneRowIsInvalid() {
    String body = formatOrderAndRefund();
    assertProblem(client.postEvents("/v1/events", body.replace(":30}", ":0.5}")), 400, "0.5");
    assertProblem(
        client.postEvents("/v1/events", body.replace("refunds", "credits")), 400, "credits");
    assertProblem(
        client.postEvents("/v1/events", body + formatOrder("x", 1, sellerId, 1)), 400, "_table");
    assertCurrentTotal(0, 0);
  }

  @Test
  void acceptsCsvWithQuotesAndAnyColumnOrder() {
    String body =
        "version,order_id,seller_id,order_time,currency,status,refund_cents,amount_cents\r\n"
            + "1,\"%s,\"\"a\"\"\",%d,%s,USD,placed,0,100\r\n".formatted(orderId, sellerId, NOON)
            + "1,%s,%d,%s,USD,placed,0,20\r\n".formatted(orderId, sellerId, NOON);
    assertThat(postBytes(body.getBytes(UTF_8), CSV_HEADERS).getField("row_count").intValue())
        .isEqualTo(2);
    assertCurrentTotal(2, 120);
    commitOrders(client, formatDelete(orderId + ",\\\"a\\\"", 2));
    assertCurrentTotal(1, 20);
    String deletion = "order_id,version,_deleted\n%s,2,true\n".formatted(orderId);
    postBytes(deletion.getBytes(UTF_8), CSV_HEADERS).requireStatus(200);
    assertCurrentTotal(0, 0);
  }

  @Test
  void rejectsInvalidCsv() {
    String row = "%s,1,%d,%s,USD,placed,100,0\n".formatted(orderId, sellerId, NOON);
    Response fraction = postCsv(CSV_HEADER_ROW + row + row.replace(",100,", ",19.99,"));
    assertProblem(fraction, 400, "amount_cents", "19.99");
    assertThat(fraction.body()).containsPattern("(?i)line\\W{1,3}3\\b");
    assertProblem(postCsv(CSV_HEADER_ROW.replace("status", "state") + row), 400, "state");
    assertProblem(postCsv(CSV_HEADER_ROW.replace("status", "currency") + row), 400, "currency");
    assertProblem(postCsv(CSV_HEADER_ROW + row + row.replace(",0\n", "\n")), 400);
    assertProblem(postCsv(CSV_HEADER_ROW + row + row.replace(",0\n", ",0,0\n")), 400);
    assertCurrentTotal(0, 0);
  }

  @Test
  void acceptsGzipAndRejectsATruncatedStream() throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(buffer)) {
      gzip.write(formatOrder(orderId, 1, sellerId, 100).getBytes(UTF_8));
    }
    byte[] body = buffer.toByteArray();
    Map<String, String> headers =
        Map.of("Content-Type", ApiClient.JSON_LINES, "Content-Encoding", "gzip");
    assertProblem(postBytes(Arrays.copyOf(body, body.length - 4), headers), 400);
    byte[] extended = Arrays.copyOf(body, body.length + 1);
    extended[body.length] = '{';
    assertProblem(postBytes(extended, headers), 400, "gzip");
    assertCurrentTotal(0, 0);
    postBytes(body, headers).requireStatus(200);
    assertCurrentTotal(1, 100);
  }

  @Test
  void commitsARepeatedRequestOnceOnAnyNode() {
    String body = formatOrder(orderId, 1, sellerId, 100);
    List<CompletableFuture<Response>> attempts =
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> postWithKey(index % 2, body), Thread::startVirtualThread))
            .toList();
    long snapshotId = attempts.getFirst().join().getSnapshotId();
    assertThat(attempts)
        .extracting(attempt -> attempt.join().getSnapshotId())
        .containsOnly(snapshotId);

    // A second commit of the request would win the tie against this event.
    commitOrders(client, formatOrder(orderId, 1, sellerId, 7));
    Response replay = postWithKey(1, body);
    assertThat(replay.getSnapshotId()).isEqualTo(snapshotId);
    assertThat(replay.getField("row_count").intValue()).isEqualTo(1);
    assertCurrentTotal(1, 7);
  }

  @Test
  void rejectsAnIdempotencyKeyWithAnotherBody() {
    postWithKey(0, formatOrder(orderId, 1, sellerId, 100)).requireStatus(200);
    assertProblem(postWithKey(1, formatOrder(orderId, 2, sellerId, 7)), 422, orderId);
    assertCurrentTotal(1, 100);
  }

  @Test
  void leavesTheIdempotencyKeyOfARejectedRequestUnused() {
    assertProblem(postWithKey(0, "{}\n"), 400);
    postWithKey(0, formatOrder(orderId, 1, sellerId, 100)).requireStatus(200);
  }

  @Test
  void commitsEachRequestWithoutAnIdempotencyKey() {
    BodyPublisher body = BodyPublishers.ofString(formatOrder(orderId, 1, sellerId, 100));
    Map<String, String> headers = Map.of("Content-Type", ApiClient.JSON_LINES);
    Supplier<Response> request =
        () -> client.sendRequest("POST", ORDERS_PATH, body, headers, Waiting.DEFAULT_TIMEOUT);
    long firstSnapshotId = ApiClient.retryRequest(request).getSnapshotId();
    assertThat(ApiClient.retryRequest(request).getSnapshotId()).isGreaterThan(firstSnapshotId);
    assertCurrentTotal(1, 100);
  }

  private String formatOrderAndRefund() {
    return formatOrder(orderId, 1, sellerId, 100).replace("}", ",\"_table\":\"orders\"}")
        + formatRefund(orderId, sellerId, NOON, "'late'", 30);
  }

  private Response postWithKey(int nodeIndex, String body) {
    Map<String, String> headers =
        Map.of("Content-Type", ApiClient.JSON_LINES, "Idempotency-Key", orderId);
    return cluster
        .getClient(nodeIndex)
        .postBody(ORDERS_PATH, BodyPublishers.ofString(body), headers);
  }

  private Response postCsv(String body) {
    return postBytes(body.getBytes(UTF_8), CSV_HEADERS);
  }

  private Response postBytes(byte[] body, Map<String, String> headers) {
    return client.postBody(ORDERS_PATH, BodyPublishers.ofByteArray(body), headers);
  }

  /** Reads after a new commit, so the answer covers everything that was committed before. */
  private void assertCurrentTotal(int orderCount, long cents) {
    long snapshotId = commitOrders(client, formatDelete("barrier", 1));
    assertTotal(
        querySellerTotal(client, sellerId, "min_snapshot=" + snapshotId), orderCount, cents);
  }
}
