package io.snaproll.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/queries}, which has no URL length limit and so serves single queries too. */
final class PageReader {
  record PageBody(
      long snapshotId, Instant committedAt, long stalenessMs, List<ResultBody> results) {}

  record ResultBody(List<String> columns, List<List<@Nullable Object>> rows) {
    Answer.Result toResult() {
      List<String> names = List.copyOf(columns);
      return new Answer.Result(names, rows.stream().map(values -> new Row(names, values)).toList());
    }
  }

  private PageReader() {}

  static Answer readPage(Nodes nodes, String selectorName, Object selector, Query[] queries) {
    return readPage(nodes, selectorName, selector, queries, nodes.computeDeadlineNanos());
  }

  /** {@code selectorName} is the field that chooses the snapshot. */
  static Answer readPage(
      Nodes nodes, String selectorName, Object selector, Query[] queries, long deadlineNanos) {
    return parseAnswer(
        nodes.send(createRequest(selectorName, selector, queries), deadlineNanos, queries));
  }

  static Nodes.Request createRequest(String selectorName, Object selector, Query[] queries) {
    List<String> queryTexts = Arrays.stream(queries).map(Query::toString).toList();
    return Nodes.Request.ofJson(
        "POST", "/v1/queries", Map.of(selectorName, selector, "queries", queryTexts));
  }

  static Answer parseAnswer(byte[] body) {
    PageBody page = Json.MAPPER.readValue(body, PageBody.class);
    return new Answer(
        page.snapshotId(),
        page.committedAt(),
        Duration.ofMillis(page.stalenessMs()),
        page.results().stream().map(ResultBody::toResult).toList());
  }
}
