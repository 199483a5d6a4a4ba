package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import io.snaproll.lake.Command.CommitEvents;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CursorsTest {
  private static final LogRules RULES = new LogRules(3, 0, 0, 0, 10, 0, List.of());

  private Cursors cursors = new Cursors(Map.of(), LoadHistory.EMPTY);

  @Test
  void reportsEveryDisplacedLoadAsExpired() {
    for (int i = 0; i < 20_000; i++) {
      commitEvents(0, new CursorUpdate("load/" + i, null, "1"));
    }
    reloadCursors();

    for (int i = 0; i < 19_990; i++) {
      assertThat(getStatus("load/" + i).expired()).isTrue();
      assertThat(getStatus("load/new" + i).expired()).isFalse();
    }
    assertThat(getStatus("load/19990")).isEqualTo(new LoadStatus("1", false, false, null, null));
  }

  @Test
  void endsTheOnlyWriterAtAnotherWriteToItsTable() {
    commitEvents(0, new CursorUpdate("load/a", "0-x", "1"));
    commitEvents(1);
    commitEvents(0, new CursorUpdate("load/a", "1", "2"));
    reloadCursors();
    assertThat(getStatus("load/a").onlyWriter()).isTrue();

    commitEvents(0);
    commitEvents(0, new CursorUpdate("load/a", "2", "3"));
    assertThat(getStatus("load/a").onlyWriter()).isFalse();
  }

  @Test
  void refusesAConditionalCommitAfterAnotherWrite() {
    commitEvents(0, new CursorUpdate("load/a", "0-x", "1"));
    CursorUpdate first = new CursorUpdate("load/b", null, "1", "load/a");
    assertThat(cursors.findConflict(List.of(first))).isNull();
    commitEvents(0, first);
    commitEvents(1);
    reloadCursors();
    List<CursorUpdate> second = List.of(new CursorUpdate("load/b", "1", "2", "load/a"));
    assertThat(cursors.findConflict(second)).isNull();
    assertThat(getStatus("load/a").onlyWriter()).isFalse();
    assertThat(getStatus("load/b").onlyWriter()).isFalse();

    commitEvents(0);
    assertThat(cursors.findConflict(second)).isNotNull();
  }

  @Test
  void recordsTheUpgradeOfALakeWithLoads() {
    cursors.applyRules(LogRules.INITIAL, RULES, 5);
    assertThat(getStatus("load/a").upgradeTimeMillis()).isNull();

    cursors = new Cursors(Map.of("load/a", "1"), LoadHistory.EMPTY);
    cursors.applyRules(LogRules.INITIAL, RULES, 7);
    cursors.applyRules(RULES, RULES, 9);
    reloadCursors();
    assertThat(getStatus("load/b").upgradeTimeMillis()).isEqualTo(7);
    assertThat(getStatus("load/b").unrecordedExpiryMillis()).isNull();
  }

  @Test
  void recordsThatAnEarlierReleaseMayHaveDisplacedLoads() {
    for (int i = 0; i <= 1_000; i++) {
      List<CursorUpdate> updates = List.of(new CursorUpdate("load/" + i, null, "1"));
      cursors.applyCommit(new CommitEvents(List.of(), 0, List.of(), updates, 0), LogRules.INITIAL);
    }
    cursors.applyRules(LogRules.INITIAL, RULES, 7);
    reloadCursors();
    assertThat(getStatus("load/0")).isEqualTo(new LoadStatus(null, false, false, 7L, 7L));
  }

  @Test
  void letsNoFileDisplaceOrRefuseALoad() {
    commitEvents(0, new CursorUpdate("load/w/idle", null, "1"));
    CursorUpdate load = new CursorUpdate("load/w/a", null, "1");
    for (int i = 0; i <= RULES.maxLoadCursorCount() * 7 / 2; i++) {
      assertThat(getStatus("load/w/file.0").expired()).isFalse();
      commitEvents(0, load, new CursorUpdate("load/w/file." + i, null, "1"));
    }
    assertThat(getStatus("load/w/idle").position()).isEqualTo("1");
    assertThat(getStatus("load/w/file.0").expired()).isTrue();
    CursorUpdate file = new CursorUpdate("load/w/file.1", null, "2");
    assertThat(cursors.findConflict(List.of(new CursorUpdate("load/w/a", "1", "2"), file)))
        .isNull();
    assertThat(cursors.findConflict(List.of(load, file))).isNotNull();
  }

  private LoadStatus getStatus(String name) {
    return cursors.getLoadStatus(name, RULES);
  }

  private void commitEvents(int tableId, CursorUpdate... updates) {
    List<EventFile> files = List.of(new EventFile(tableId, "data/file", 10, 100, 0, 1));
    cursors.applyCommit(new CommitEvents(files, 1, List.of(), List.of(updates), 0), RULES);
  }

  private void reloadCursors() {
    byte[] json = Json.MAPPER.writeValueAsBytes(cursors.copyHistory());
    cursors = new Cursors(cursors.copyPositions(), Json.MAPPER.readValue(json, LoadHistory.class));
  }
}
