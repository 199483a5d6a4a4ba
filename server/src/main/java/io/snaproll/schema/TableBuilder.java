package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.CheckConstraint.State;
import io.snaproll.schema.TableElements.DeclaredCheck;
import io.snaproll.schema.TableElements.DeclaredColumn;
import io.snaproll.schema.TableElements.DeclaredType;
import io.snaproll.schema.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns and constraints of a table while a statement declares or changes them. It knows no
 * view. One thread uses it.
 */
final class TableBuilder {
  private final ScriptContext script;
  private final String tableName;
  private final List<Column> columns = new ArrayList<>();
  private final List<ColumnDetails> details = new ArrayList<>();
  private final List<TextType> textTypes = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();
  private final List<Table.ViewCheck> viewChecks = new ArrayList<>();
  private final Set<String> storedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> constraintNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  TableBuilder(ScriptContext script, String tableName) {
    this.script = script;
    this.tableName = tableName;
  }

  TableBuilder(ScriptContext script, Table table) {
    this(script, table.name());
    columns.addAll(table.columns());
    details.addAll(table.constraints().details());
    textTypes.addAll(table.constraints().textTypes());
    checks.addAll(table.constraints().checks());
    viewChecks.addAll(table.constraints().viewChecks());
    table.listCheckConstraints().forEach(constraint -> constraintNames.add(constraint.name()));
    for (int i = 0; i < columns.size(); i++) {
      ColumnDetails.Origin origin = details.get(i).origin();
      storedNames.add(origin.storedName());
      if (!columns.get(i).nullable() && origin.notNullName() != null) {
        constraintNames.add(origin.notNullName());
      }
    }
  }

  List<Column> listColumns() {
    return List.copyOf(columns);
  }

  Table.Constraints createConstraints() {
    return new Table.Constraints(
        List.copyOf(checks), List.copyOf(textTypes), List.copyOf(details), List.copyOf(viewChecks));
  }

  /** With {@code hasRows}, those get the column's default. */
  void addColumn(DeclaredColumn declared, boolean isKey, boolean hasRows) {
    String notNullName = declared.notNullName() == null && isKey ? "" : declared.notNullName();
    Column column = new Column(declared.name(), declared.type().type(), notNullName == null);
    if (notNullName != null) {
      notNullName = claimConstraintName(notNullName, column.name(), "not_null");
    }
    ColumnDefault defaultValue =
        evaluateDefault(
            declared.defaultValue(),
            column,
            declared.type().textType(),
            declared.type().maxLength());
    String storedName =
        storedNames.add(column.name()) ? column.name() : "_" + column.name() + "_" + columns.size();
    var origin = new ColumnDetails.Origin(storedName, notNullName, hasRows ? defaultValue : null);
    columns.add(column);
    textTypes.add(declared.type().textType());
    details.add(
        new ColumnDetails(
            origin, null, false, declared.type().maxLength(), defaultValue, List.of()));
    addLengthLimit(columns.size() - 1, declared.type());
  }

  private @Nullable ColumnDefault evaluateDefault(
      @Nullable Expression expression, Column column, TextType textType, int maxLength) {
    ColumnDefault value =
        expression == null ? null : ColumnDefault.evaluate(expression, column, textType, script);
    if (value != null
        && maxLength > 0
        && value.getText().codePointCount(0, value.getText().length()) > maxLength) {
      throw new SchemaException(
          "the DEFAULT of column %s is longer than its %d characters"
              .formatted(column.name(), maxLength));
    }
    return value;
  }

  private void addLengthLimit(int columnIndex, DeclaredType type) {
    if (type.maxLength() > 0) {
      checks.add(createLengthLimit(columnIndex, type.maxLength(), type.sql()));
    }
  }

  private static Check createLengthLimit(int columnIndex, int maxLength, String typeSql) {
    return new Check(
        new SqlFragment("the length limit of " + typeSql, List.of(columnIndex)),
        (rows, rowIndex, result) -> {
          byte[] text = rows.getBytes(columnIndex, rowIndex);
          return result.set(
              text.length <= maxLength || TextFunctions.countCodePoints(text) <= maxLength);
        });
  }

  /** Returns the constraints, which follow all columns of their statement. */
  List<Check> addChecks(List<DeclaredCheck> declaredChecks, State state) {
    List<Column> currentColumns = listColumns();
    ExpressionCompiler compiler = createCompiler(currentColumns, script.ddlVersion());
    List<Check> added = new ArrayList<>();
    for (DeclaredCheck declared : declaredChecks) {
      Check check = compiler.compileCheck(declared.condition());
      if (script.isNew()) {
        requirePostgresTypes(declared.condition(), compiler.scope);
      }
      List<Integer> indexes = check.source().columnIndexes().stream().distinct().toList();
      String columnName = indexes.size() == 1 ? columns.get(indexes.getFirst()).name() : "";
      added.add(
          check.withConstraint(
              new CheckConstraint(
                  claimConstraintName(declared.name(), columnName, "check"),
                  declared.condition(),
                  currentColumns,
                  script.ddlVersion(),
                  state,
                  CheckConstraint.NO_VIEW_ID)));
    }
    checks.addAll(added);
    return added;
  }

  private void requirePostgresTypes(Expression condition, Scope scope) {
    PostgresTypes types = new PostgresTypes(new TermCompiler(script.zones(), script.ddlVersion()));
    var _ = types.inferType(scope.resolveColumns(condition), scope.fields());
    if (!types.listDifferences().isEmpty()) {
      throw new SchemaException(types.listDifferences().getFirst());
    }
  }

  private ExpressionCompiler createCompiler(List<Column> scopeColumns, int ddlVersion) {
    Scope scope =
        Scope.ofTable(
            tableName, scopeColumns, List.copyOf(textTypes.subList(0, scopeColumns.size())));
    return new ExpressionCompiler(scope, script.zones(), ddlVersion);
  }

  /** Earlier releases accepted a name twice. */
  private String claimConstraintName(String declaredName, String columnName, String label) {
    String name =
        declaredName.isEmpty()
            ? ConstraintNames.chooseName(tableName, columnName, label, constraintNames::contains)
            : declaredName;
    if (!constraintNames.add(name) && script.isNew()) {
      throw new SchemaException(
          "constraint %s of table %s already exists".formatted(name, tableName));
    }
    return name;
  }

  void setCheckState(Check check, State state, int validationViewId) {
    CheckConstraint constraint = requireNonNull(check.constraint());
    checks.set(
        checks.indexOf(check), check.withConstraint(constraint.withState(state, validationViewId)));
  }

  void dropCheck(Check check) {
    checks.remove(check);
  }

  void renameColumn(int columnIndex, String name) {
    Column column = columns.get(columnIndex);
    columns.set(columnIndex, new Column(name, column.type(), column.nullable()));
    details.set(columnIndex, details.get(columnIndex).addFormerName(column.name()));
  }

  /** As in PostgreSQL, the constraints that read the column go with it. */
  void dropColumn(int columnIndex) {
    ColumnDetails old = details.get(columnIndex);
    String name = columns.get(columnIndex).name();
    renameColumn(columnIndex, ColumnDetails.formatDroppedName(columnIndex));
    details.set(
        columnIndex, new ColumnDetails(old.origin(), name, old.isWidened(), 0, null, List.of()));
    checks.removeIf(check -> check.source().columnIndexes().contains(columnIndex));
    viewChecks.removeIf(held -> held.check().source().columnIndexes().contains(columnIndex));
    dropNotNull(columnIndex);
  }

  void dropNotNull(int columnIndex) {
    Column column = columns.get(columnIndex);
    columns.set(columnIndex, new Column(column.name(), column.type(), true));
    recompileChecks(columnIndex);
  }

  void setDefault(int columnIndex, @Nullable Expression expression) {
    ColumnDetails old = details.get(columnIndex);
    details.set(
        columnIndex,
        old.withDefault(
            evaluateDefault(
                expression,
                columns.get(columnIndex),
                textTypes.get(columnIndex),
                old.maxLength())));
  }

  /** {@code type} holds every value of the column in the same stored form. */
  void widenColumn(int columnIndex, DeclaredType type) {
    Column column = columns.get(columnIndex);
    ColumnDetails old = details.get(columnIndex);
    boolean isWidened = old.isWidened() || !type.type().equals(column.type());
    columns.set(columnIndex, new Column(column.name(), type.type(), column.nullable()));
    textTypes.set(columnIndex, type.textType());
    details.set(
        columnIndex,
        new ColumnDetails(
            old.origin(),
            null,
            isWidened,
            type.maxLength(),
            old.defaultValue(),
            old.formerNames()));
    checks.removeIf(
        check ->
            check.constraint() == null && check.source().columnIndexes().contains(columnIndex));
    addLengthLimit(columnIndex, type);
    recompileChecks(columnIndex);
  }

  /** An evaluator relies on the types of its columns, and on which of them are NOT NULL. */
  private void recompileChecks(int columnIndex) {
    checks.replaceAll(
        check -> {
          CheckConstraint constraint = check.constraint();
          if (constraint == null || !check.source().columnIndexes().contains(columnIndex)) {
            return check;
          }
          return createCompiler(
                  Table.applyNames(columns, constraint.columns()), constraint.ddlVersion())
              .compileCheck(constraint.condition())
              .withConstraint(constraint);
        });
  }

  /** Keeps the present type and NOT NULL of a column in force for as long as a view exists. */
  void addViewCheck(int viewId, String viewName, int columnIndex, boolean holdsType) {
    Column column = columns.get(columnIndex);
    ColumnType type = column.type();
    int maxLength = details.get(columnIndex).maxLength();
    String sql =
        "until its replacement is ready, view %s needs the former %s, which"
            .formatted(viewName, holdsType ? "type" : "NOT NULL");
    Evaluator condition =
        !holdsType
            ? (rows, rowIndex, result) -> result.set(!rows.isNull(columnIndex, rowIndex))
            : type.isVarchar()
                ? createLengthLimit(columnIndex, maxLength, "").condition()
                : (rows, rowIndex, result) ->
                    result.set(type.canHold(rows.getLong(columnIndex, rowIndex)));
    viewChecks.add(
        new Table.ViewCheck(
            viewId, new Check(new SqlFragment(sql, List.of(columnIndex)), condition)));
  }

  void retainViewChecks(Set<Integer> viewIds) {
    viewChecks.removeIf(held -> !viewIds.contains(held.viewId()));
  }
}
