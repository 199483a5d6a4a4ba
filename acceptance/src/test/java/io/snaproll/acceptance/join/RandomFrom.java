package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawDistinct;
import static io.snaproll.acceptance.join.Draws.drawItem;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Draws a FROM clause. Each join is of any type, and follows a foreign key or equates columns of
 * any two sources. A join that could exceed {@link #MAX_PAIR_COUNT} pairs is drawn again.
 */
final class RandomFrom {
  private static final long MAX_PAIR_COUNT = 40_000;
  private static final int MAX_ATTEMPT_COUNT = 40;
  private static final List<String> JOIN_KEYWORDS =
      List.of(
          "JOIN",
          "JOIN",
          "INNER JOIN",
          "LEFT JOIN",
          "LEFT JOIN",
          "LEFT OUTER JOIN",
          "RIGHT JOIN",
          "FULL JOIN");

  private record Input(Source source, String alias) {
    @Override
    public String toString() {
      return source.sql() + " " + alias;
    }
  }

  private record Reference(Input child, ForeignKey foreignKey, Input parent) {}

  private final Random random;
  private final RandomSources sources;
  private final List<Input> inputs = new ArrayList<>();
  private final List<Value> usingColumns = new ArrayList<>();
  private final List<Value> scalarSubqueries = new ArrayList<>();
  private final List<String> whereConditions = new ArrayList<>();
  private final StringBuilder joinClause = new StringBuilder();
  private final boolean usesCommas;
  private long maxRowCount;
  private int subqueryScanCount;

  /** The alias of the input each of whose rows occurs at most once, or the empty string. */
  private String uniqueAlias = "a0";

  RandomFrom(Random random, RandomSources sources, int depth, boolean isOutermost) {
    this.random = random;
    this.sources = sources;
    usesCommas = random.nextInt(8) == 0;
    inputs.add(new Input(sources.drawSource(random.nextBoolean() ? depth : 0), uniqueAlias));
    joinClause.append(inputs.getFirst());
    maxRowCount = inputs.getFirst().source().maxRowCount();
    int inputCount =
        drawItem(random, isOutermost ? List.of(1, 1, 2, 2, 2, 2, 3, 3, 4, 6) : List.of(1, 1, 2));
    for (int count = 0; inputs.size() < inputCount && count < MAX_ATTEMPT_COUNT; count++) {
      if (random.nextInt(3) == 0) {
        tryForeignKeyJoin();
      } else {
        tryEqualityJoin(new Input(sources.drawSource(depth), "a" + inputs.size()));
      }
    }
    if (depth > 0 && random.nextInt(3) == 0) {
      trySubquery(sources.drawSource(depth - 1));
    }
  }

  static String formatWhere(List<String> conditions) {
    return conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions);
  }

  /** Includes the columns that USING has merged, without a qualifier, and scalar subqueries. */
  List<Value> listColumns() {
    List<Value> columns = listQualifiedColumns();
    usingColumns.stream().filter(column -> countColumns(column.sql()) == 2).forEach(columns::add);
    columns.addAll(scalarSubqueries);
    return columns;
  }

  long getMaxRowCount() {
    return maxRowCount;
  }

  int countScans() {
    return subqueryScanCount + inputs.stream().mapToInt(input -> input.source().scanCount()).sum();
  }

  String formatItems() {
    List<Input> shuffledInputs = new ArrayList<>(inputs);
    Collections.shuffle(shuffledInputs, random);
    return usesCommas
        ? shuffledInputs.stream().map(Input::toString).collect(joining(", "))
        : joinClause.toString();
  }

  /** Returns the conditions of WHERE, including those of joins that are written with commas. */
  List<String> drawFilters() {
    List<String> conditions = new ArrayList<>(whereConditions);
    RandomExpressions expressions = new RandomExpressions(random, listColumns());
    conditions.addAll(drawDistinct(random.nextInt(7) / 3, expressions::drawFilter));
    Collections.shuffle(conditions, random);
    return conditions;
  }

  private List<Value> listQualifiedColumns() {
    List<Value> columns = new ArrayList<>();
    inputs.forEach(input -> columns.addAll(input.source().qualifyColumns(input.alias())));
    return columns;
  }

  /** PostgreSQL runs a correlated subquery for each outer row. */
  private void trySubquery(Source source) {
    if (maxRowCount * source.maxRowCount() > MAX_PAIR_COUNT) {
      return;
    }
    subqueryScanCount = source.scanCount();
    RandomSubqueries subqueries = new RandomSubqueries(random, source, listQualifiedColumns());
    if (random.nextBoolean()) {
      whereConditions.add(subqueries.drawCondition());
    } else {
      scalarSubqueries.add(subqueries.drawScalar(random.nextInt(3) > 0));
    }
  }

  private void tryForeignKeyJoin() {
    String alias = "a" + inputs.size();
    List<Reference> references = listReferences(alias);
    if (references.isEmpty()) {
      return;
    }
    Reference reference = drawItem(random, references);
    boolean addsChild = reference.child().alias().equals(alias);
    Input added = addsChild ? reference.child() : reference.parent();
    uniqueAlias = addsChild ? alias : uniqueAlias;
    maxRowCount += added.source().maxRowCount();
    if (!usesCommas && allowsUsing(reference.foreignKey()) && random.nextBoolean()) {
      List<Column> columns = reference.foreignKey().columns();
      columns.forEach(column -> usingColumns.add(new Value(column.name(), column.type())));
      inputs.add(added);
      joinClause.append(
          " %s %s USING (%s)"
              .formatted(
                  drawItem(random, JOIN_KEYWORDS), added, Table.joinNames(columns.stream())));
    } else {
      addJoin(added, drawEqualities(reference));
    }
  }

  private void tryEqualityJoin(Input added) {
    Source source = added.source();
    boolean isToOne = !source.uniqueColumns().isEmpty() && random.nextBoolean();
    long pairCount = maxRowCount * (isToOne ? 1 : source.maxRowCount());
    if (!isToOne && pairCount > MAX_PAIR_COUNT) {
      return;
    }
    List<Value> keys =
        isToOne
            ? source.uniqueColumns()
            : drawDistinct(1 + random.nextInt(6) / 5, () -> drawItem(random, source.columns()));
    boolean needsEqualDomains = random.nextInt(8) > 0;
    List<String> equalities = new ArrayList<>();
    for (Value key : keys) {
      List<Value> matches =
          listQualifiedColumns().stream()
              .filter(key::isJoinableWith)
              .filter(column -> !needsEqualDomains || column.domain().equals(key.domain()))
              .toList();
      if (matches.isEmpty()) {
        return;
      }
      equalities.add(
          "%s = %s.%s".formatted(drawItem(random, matches).sql(), added.alias(), key.sql()));
    }
    uniqueAlias = isToOne ? uniqueAlias : "";
    maxRowCount = pairCount + source.maxRowCount();
    addJoin(added, equalities);
  }

  private void addJoin(Input added, List<String> equalities) {
    inputs.add(added);
    List<String> conditions = new ArrayList<>(equalities);
    if (random.nextInt(4) == 0) {
      conditions.add(new RandomExpressions(random, listQualifiedColumns()).drawFilter());
    }
    if (usesCommas) {
      whereConditions.addAll(conditions);
    } else {
      joinClause.append(
          " %s %s ON %s"
              .formatted(drawItem(random, JOIN_KEYWORDS), added, String.join(" AND ", conditions)));
    }
  }

  private List<Reference> listReferences(String newAlias) {
    List<Reference> references = new ArrayList<>();
    for (Table table : sources.getTables()) {
      Input added = new Input(Source.describeTable(table), newAlias);
      for (Input input : inputs) {
        input.source().foreignKeys().stream()
            .filter(foreignKey -> foreignKey.parentName().equals(table.name()))
            .forEach(foreignKey -> references.add(new Reference(input, foreignKey, added)));
        table.foreignKeys().stream()
            .filter(_ -> input.alias().equals(uniqueAlias))
            .filter(foreignKey -> foreignKey.parentName().equals(input.source().sql()))
            .forEach(foreignKey -> references.add(new Reference(added, foreignKey, input)));
      }
    }
    return references;
  }

  /** Each column must have its parent's name and type, and occur once in the inputs. */
  private boolean allowsUsing(ForeignKey foreignKey) {
    for (int i = 0; i < foreignKey.columns().size(); i++) {
      Column column = foreignKey.columns().get(i);
      Column parent = foreignKey.parentKey().columns().get(i);
      if (!column.name().equals(parent.name())
          || column.type() != parent.type()
          || countColumns(column.name()) != 1) {
        return false;
      }
    }
    return true;
  }

  private long countColumns(String name) {
    return inputs.stream()
        .flatMap(input -> input.source().columns().stream())
        .filter(column -> column.sql().equals(name))
        .count();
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
