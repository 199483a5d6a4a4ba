package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import io.snaproll.acceptance.join.View.Query;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The acknowledged events and the answers of one lake. Thread-safe. */
final class JoinHistory {
  record Counts(int snapshotCount, int answerCount, int nonEmptyAnswerCount, long rowCount) {}

  private record Answer(String origin, Query query, List<String> rows) {}

  private final List<Table> tables;
  private final ListMultimap<Long, Event> eventsBySnapshotId =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final ListMultimap<Long, Answer> answersBySnapshotId =
      MultimapBuilder.hashKeys().arrayListValues().build();

  JoinHistory(List<Table> tables) {
    this.tables = tables;
  }

  synchronized void addCommit(long snapshotId, List<Event> events) {
    eventsBySnapshotId.putAll(snapshotId, events);
  }

  /** {@code rows} are {@link RowTexts}. */
  synchronized void addAnswer(long snapshotId, String origin, Query query, List<String> rows) {
    answersBySnapshotId.put(snapshotId, new Answer(origin, query, rows));
  }

  /** Returns the history of a lake that is restored from a backup of {@code lastSnapshotId}. */
  synchronized JoinHistory copyCommits(long lastSnapshotId) {
    JoinHistory copy = new JoinHistory(tables);
    for (long snapshotId : eventsBySnapshotId.keySet()) {
      if (snapshotId <= lastSnapshotId) {
        copy.addCommit(snapshotId, eventsBySnapshotId.get(snapshotId));
      }
    }
    return copy;
  }

  /** Compares every answer with PostgreSQL's at its snapshot. No write may be in progress. */
  synchronized Counts assertAnswers(PostgresDatabase server) throws SQLException {
    Map<String, String> failuresByView = new LinkedHashMap<>();
    try (ReferenceDatabase reference = new ReferenceDatabase(server, tables)) {
      List<Event> pendingEvents = new ArrayList<>();
      for (long snapshotId :
          new TreeSet<>(Sets.union(eventsBySnapshotId.keySet(), answersBySnapshotId.keySet()))) {
        pendingEvents.addAll(eventsBySnapshotId.get(snapshotId));
        if (answersBySnapshotId.containsKey(snapshotId)) {
          reference.applyEvents(pendingEvents);
          pendingEvents.clear();
          compareSnapshot(snapshotId, reference, failuresByView);
        }
      }
    }
    if (!failuresByView.isEmpty()) {
      fail(String.join("\n\n", failuresByView.values()));
    }
    return new Counts(
        answersBySnapshotId.keySet().size(),
        answersBySnapshotId.size(),
        (int) answersBySnapshotId.values().stream().filter(a -> !a.rows().isEmpty()).count(),
        answersBySnapshotId.values().stream().mapToLong(answer -> answer.rows().size()).sum());
  }

  /** Keeps the first wrong answer of each view. */
  private void compareSnapshot(
      long snapshotId, ReferenceDatabase reference, Map<String, String> failuresByView)
      throws SQLException {
    Map<String, List<String>> rowsBySql = new HashMap<>();
    for (Answer answer : answersBySnapshotId.get(snapshotId)) {
      List<String> expected = rowsBySql.get(answer.query().sql());
      if (expected == null) {
        expected = reference.queryRows(answer.query().sql());
        rowsBySql.put(answer.query().sql(), expected);
      }
      if (!answer.rows().equals(expected)) {
        failuresByView.putIfAbsent(
            answer.query().path().replaceFirst("\\?.*", ""),
            "wrong answer at snapshot=%d from %s to %s%nmissing rows: %s%nunexpected rows: %s"
                .formatted(
                    snapshotId,
                    answer.origin(),
                    answer.query(),
                    subtractRows(expected, answer.rows()),
                    subtractRows(answer.rows(), expected)));
      }
    }
  }

  private static List<String> subtractRows(List<String> rows, List<String> removedRows) {
    return Multisets.difference(
            ImmutableMultiset.copyOf(rows), ImmutableMultiset.copyOf(removedRows))
        .stream()
        .limit(10)
        .toList();
  }
}
