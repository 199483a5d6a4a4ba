package io.snaproll.simulation;

import io.snaproll.schema.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that only a small budget leaves a view unrestated, and that all nodes agree on when. */
final class RestatementCheck {
  private static final Pattern REFUSAL = Pattern.compile("view=(\\w+) .* snapshot=(\\d+):");

  private record ViewAtSnapshot(String viewName, long snapshotId) {}

  private final Simulation simulation;
  private final Map<ViewAtSnapshot, Boolean> refusalFlags = new HashMap<>();
  private final Set<String> refusedViewNames = new HashSet<>();

  RestatementCheck(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns the name of the view in the detail of a VIEW_RESTATING. */
  static String parseViewName(String detail) {
    return REFUSAL.matcher(detail).results().findFirst().orElseThrow().group(1);
  }

  /** Returns whether the refusal is allowed. */
  boolean recordRefusal(String detail) {
    Matcher matcher = REFUSAL.matcher(detail);
    if (!matcher.find() || !simulation.schemas.hasSmallBudget()) {
      return false;
    }
    simulation.scheduler.count(Coverage.RESTATEMENT_REFUSAL);
    refusedViewNames.add(matcher.group(1));
    recordOutcome(new ViewAtSnapshot(matcher.group(1), Long.parseLong(matcher.group(2))), true);
    return true;
  }

  void recordAnswer(View view, long snapshotId) {
    if (refusedViewNames.contains(view.name())) {
      simulation.scheduler.count(Coverage.ANSWER_AFTER_RESTATEMENT);
    }
    recordOutcome(new ViewAtSnapshot(view.name(), snapshotId), false);
  }

  private void recordOutcome(ViewAtSnapshot read, boolean isRefused) {
    simulation.scheduler.check(
        refusalFlags.computeIfAbsent(read, _ -> isRefused) == isRefused,
        "%s was both answered and refused as restating",
        read);
  }
}
