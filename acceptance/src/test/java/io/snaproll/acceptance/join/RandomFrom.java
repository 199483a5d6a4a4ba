package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Draws a FROM clause of inner joins that multiply no rows: each adds the parent of any input, or a
 * child of the <em>root</em>, the input whose rows are those of the result.
 */
final class RandomFrom {
  record Input(Table table, String alias) {
    @Override
    public String toString() {
      return table.name() + " " + alias;
    }
  }

  private record Reference(Input child, ForeignKey foreignKey, Input parent) {}

  private final Random random;
  private final List<Table> tables;
  private final List<Input> inputs = new ArrayList<>();
  private final List<String> whereConditions = new ArrayList<>();
  private final StringBuilder joinClause = new StringBuilder();
  private final boolean usesCommas;
  private Input root;

  RandomFrom(Random random, List<Table> tables) {
    this.random = random;
    this.tables = tables;
    usesCommas = random.nextInt(4) == 0;
    root = new Input(random.nextInt(3) == 0 ? tables.getLast() : drawItem(random, tables), "a0");
    inputs.add(root);
    joinClause.append(root);
    int inputCount = drawItem(random, List.of(2, 2, 2, 3, 3, 3, 4, 4, 5, 6, 8));
    while (inputs.size() < inputCount) {
      addJoin();
    }
  }

  List<Input> getInputs() {
    return inputs;
  }

  /** Returns the FROM clause, and a WHERE clause that includes {@code filters}. */
  String formatClauses(List<String> filters) {
    List<Input> shuffledInputs = new ArrayList<>(inputs);
    Collections.shuffle(shuffledInputs, random);
    List<String> conditions = new ArrayList<>(whereConditions);
    conditions.addAll(filters);
    Collections.shuffle(conditions, random);
    return "FROM "
        + (usesCommas
            ? shuffledInputs.stream().map(Input::toString).collect(joining(", "))
            : joinClause)
        + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  private void addJoin() {
    String alias = "a" + inputs.size();
    Reference reference = drawItem(random, listReferences(alias));
    boolean addsChild = reference.child().alias().equals(alias);
    Input added = addsChild ? reference.child() : reference.parent();
    boolean allowsUsing = allowsUsing(reference.foreignKey());
    root = addsChild ? added : root;
    inputs.add(added);
    List<String> conditions = drawEqualities(reference);
    if (random.nextInt(8) == 0) {
      conditions.add(new RandomExpressions(random, inputs).drawFilter());
    }
    if (usesCommas) {
      whereConditions.addAll(conditions);
    } else if (allowsUsing && random.nextBoolean()) {
      String names = Table.joinNames(reference.foreignKey().columns().stream());
      joinClause.append(" JOIN %s USING (%s)".formatted(added, names));
    } else {
      joinClause.append(random.nextBoolean() ? " JOIN " : " INNER JOIN ");
      joinClause.append(added).append(" ON ").append(String.join(" AND ", conditions));
    }
  }

  private List<Reference> listReferences(String newAlias) {
    List<Reference> references = new ArrayList<>();
    for (Table table : tables) {
      Input added = new Input(table, newAlias);
      for (Input input : inputs) {
        input.table().foreignKeys().stream()
            .filter(foreignKey -> foreignKey.parentName().equals(table.name()))
            .forEach(foreignKey -> references.add(new Reference(input, foreignKey, added)));
      }
      table.foreignKeys().stream()
          .filter(foreignKey -> foreignKey.parentName().equals(root.table().name()))
          .forEach(foreignKey -> references.add(new Reference(added, foreignKey, root)));
    }
    return references;
  }

  /** Each column must have its parent's name and type, and occur once in the inputs. */
  private boolean allowsUsing(ForeignKey foreignKey) {
    for (int i = 0; i < foreignKey.columns().size(); i++) {
      Column column = foreignKey.columns().get(i);
      Column parent = foreignKey.parentKey().columns().get(i);
      long occurrenceCount =
          inputs.stream()
              .flatMap(input -> input.table().columns().stream())
              .filter(other -> other.name().equals(column.name()))
              .count();
      if (!column.name().equals(parent.name())
          || column.type() != parent.type()
          || occurrenceCount != 1) {
        return false;
      }
    }
    return true;
  }

  private List<String> drawEqualities(Reference reference) {
    List<String> equalities = new ArrayList<>();
    for (int i = 0; i < reference.foreignKey().columns().size(); i++) {
      Column parent = reference.foreignKey().parentKey().columns().get(i);
      String parentValue = reference.parent().alias() + "." + parent.name();
      String childValue =
          drawKeyExpression(reference.child(), reference.foreignKey().columns().get(i), parent);
      equalities.add(
          random.nextBoolean()
              ? childValue + " = " + parentValue
              : parentValue + " = " + childValue);
    }
    return equalities;
  }

  private String drawKeyExpression(Input child, Column column, Column parent) {
    String value = child.alias() + "." + column.name();
    ColumnType type = column.type();
    if (type == ColumnType.TIMESTAMPTZ && parent.type() == ColumnType.DATE) {
      return "CAST(%s AT TIME ZONE '%s' AS DATE)"
          .formatted(value, drawItem(random, List.of("UTC", "America/New_York")));
    }
    return switch (random.nextInt(12)) {
      case 0 -> "COALESCE(%s, %s)".formatted(value, type.drawLiteral(random));
      case 1 -> "NULLIF(%s, %s)".formatted(value, type.drawLiteral(random));
      case 2 ->
          type.isInteger() ? value + " % 5" : type.isVarchar() ? "LOWER(" + value + ")" : value;
      default -> value;
    };
  }
}
