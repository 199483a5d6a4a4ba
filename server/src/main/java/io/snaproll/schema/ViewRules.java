package io.snaproll.schema;

import io.snaproll.common.UpgradeMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses a new definition whose rows would differ from PostgreSQL's, or that mixes units. Stored
 * text is exempt, and {@link ViewAudit} reports it. The methods need a {@link CompilerThread}.
 */
final class ViewRules {
  private ViewRules() {}

  static void checkNewView(ViewSource source) {
    requireEmpty(listViolations(source));
  }

  /** {@code source} has the text of {@code previous}, over other parents or column types. */
  static void checkReplacement(ViewSource source, ViewSource previous) {
    List<String> violations = listViolations(source);
    if (!violations.isEmpty()) {
      violations.removeAll(listViolations(previous));
    }
    requireEmpty(violations);
  }

  private static List<String> listViolations(ViewSource source) {
    ViewDeclaration view = source.bindDeclaration("");
    List<String> violations = new ArrayList<>(view.listViolations(source.createTermCompiler()));
    for (String rule : view.formerRules()) {
      violations.add(
          view.parents().stream()
              .filter(parent -> parent.formerRules().contains(rule))
              .findFirst()
              .map(
                  parent ->
                      "view %s computes %s unlike PostgreSQL; replace it first"
                          .formatted(parent.name(), rule))
              .orElseGet(() -> UpgradeMessage.formatRefusal(rule, 5)));
    }
    return violations;
  }

  private static void requireEmpty(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new SchemaException(violations.getFirst());
    }
  }
}
