package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.snaproll.schema.ViewPlan.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of a view that affect only its joins. An absent one is that of the first parent view
 * that has it, whose joins the view contains. One thread uses it, for one plan.
 */
final class JoinOptions {
  static final String BUDGET_OPTION = "restatement_budget";
  static final String REPLICATED_OPTION = "replicated_tables";

  final long restatementBudget;
  private final ViewDeclaration view;

  /** Null if the planner chooses. */
  private final @Nullable Set<String> replicatedNames;

  private final Set<String> usedNames = new HashSet<>();

  JoinOptions(ViewDeclaration view) {
    this.view = view;
    restatementBudget = parseBudget(findOption(view, BUDGET_OPTION));
    String names = findOption(view, REPLICATED_OPTION);
    replicatedNames = names == null ? null : parseNames(names);
  }

  /**
   * Returns whether a join should replicate {@code table}, and records that. Unless the option
   * names the tables, it does so for a lookup by a date and at most one text, as of an exchange
   * rate: most new rows then have one of a few keys.
   */
  boolean tryReplicateTable(Table table, List<Field> keyFields, boolean isLookup) {
    if (replicatedNames == null) {
      long dateCount = keyFields.stream().filter(key -> key.type().equals(ColumnType.DATE)).count();
      long textCount = keyFields.stream().filter(key -> key.type().isVarchar()).count();
      return isLookup && dateCount == 1 && textCount <= 1 && textCount + 1 == keyFields.size();
    }
    String name = Ascii.toLowerCase(table.name());
    usedNames.add(name);
    return replicatedNames.contains(name);
  }

  /** Throws if the view itself names a table that no join has replicated. */
  void checkReplicatedTables() {
    Set<String> names = parseNames(view.options().getOrDefault(REPLICATED_OPTION, ""));
    for (String name : Sets.difference(names, usedNames)) {
      throw new SchemaException(
          ("%s names %s, which is not a table that the view joins; a table whose unmatched rows an"
                  + " outer join keeps cannot be replicated, nor can both sides of one join")
              .formatted(REPLICATED_OPTION, ValueText.quote(name)));
    }
  }

  private static @Nullable String findOption(ViewDeclaration view, String name) {
    String value = view.options().get(name);
    return value != null
        ? value
        : view.parents().stream()
            .map(parent -> findOption(parent, name))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private static Set<String> parseNames(String names) {
    return Sets.newTreeSet(
        Splitter.on(',').trimResults().omitEmptyStrings().split(Ascii.toLowerCase(names)));
  }

  private static long parseBudget(@Nullable String value) {
    if (value == null) {
      return ViewPlan.Budgets.DEFAULT_RESTATED_PAIR_COUNT;
    }
    Integer pairCount = Ints.tryParse(value);
    if (pairCount == null || pairCount < 1) {
      throw new SchemaException(
          "%s = %s must be an integer from 1 to %d"
              .formatted(BUDGET_OPTION, ValueText.quote(value), Integer.MAX_VALUE));
    }
    return pairCount;
  }
}
