package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.schema.CheckConstraint.State;
import io.snaproll.schema.TableElements.DeclaredColumn;
import io.snaproll.schema.TableElements.DeclaredType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one action of ALTER TABLE. No action rewrites stored data: a column keeps its index and
 * its {@link ColumnDetails.Origin} for good. A view keeps the table as it was, so one that uses a
 * column whose type or NOT NULL changes is replaced. One thread uses it, once.
 */
final class TableAlteration {
  private static final List<ColumnType> INTEGER_TYPES =
      List.of(ColumnType.SMALLINT, ColumnType.INTEGER, ColumnType.BIGINT);

  private final ScriptContext script;
  private final List<Table> tables;
  private final ViewStatements views;
  private final @Nullable SourceDeclaration source;
  private final DdlReader reader;
  private final TokenReader tokens;
  private final Table table;
  private final TableBuilder builder;
  private boolean isFenced;

  /** {@code source} is the one that writes {@code table}, if any. */
  TableAlteration(
      ScriptContext script,
      List<Table> tables,
      ViewStatements views,
      @Nullable SourceDeclaration source,
      DdlReader reader,
      Table table) {
    this.script = script;
    this.tables = tables;
    this.views = views;
    this.source = source;
    this.reader = reader;
    this.table = table;
    tokens = reader.tokens;
    builder = new TableBuilder(script, table);
  }

  void compileAction() {
    if (tokens.accept("add")) {
      addElement();
    } else if (tokens.acceptAll("drop", "constraint")) {
      dropConstraint();
    } else if (tokens.acceptAll("validate", "constraint")) {
      validateConstraint(tokens.readName());
    } else if (tokens.accept("drop")) {
      dropColumn();
    } else if (tokens.peek().is("rename")
        && !tokens.peek(1).is("to")
        && !tokens.peek(1).is("constraint")) {
      tokens.read();
      renameColumn();
    } else if (tokens.accept("alter")) {
      alterColumn();
    } else {
      throw tokens.createError(
          "ADD, DROP, ALTER or RENAME of a column, ADD, DROP or VALIDATE of a CHECK, SET or RESET");
    }
    storeTable();
  }

  private void storeTable() {
    tables.set(
        table.id(),
        table.withColumns(
            builder.listColumns(),
            builder.createConstraints(),
            isFenced ? script.version() : table.getFenceVersion()));
  }

  private void addElement() {
    TableElements elements = new TableElements(reader);
    boolean isColumn = tokens.accept("column");
    boolean skipsExisting = tokens.acceptAll("if", "not", "exists");
    if (isColumn || skipsExisting) {
      elements.parseColumn();
    } else {
      elements.parseElement();
    }
    if (!elements.keyNames.isEmpty()) {
      throw new SchemaException("the PRIMARY KEY of table " + table + " cannot be changed");
    }
    for (DeclaredColumn column : elements.columns) {
      if (skipsExisting && Column.findIndexInAnyCase(table.columns(), column.name()) >= 0) {
        return;
      }
      addColumn(column);
    }
    State state = tokens.acceptAll("not", "valid") ? State.NOT_VALID : State.VALID;
    for (Check check : builder.addChecks(elements.checks, state)) {
      isFenced = true;
      if (state == State.VALID && hasRows()) {
        startValidation(check, State.ADDING);
      }
    }
  }

  private boolean hasRows() {
    return table.getCreateVersion() < script.version();
  }

  private void addColumn(DeclaredColumn column) {
    requireUnusedName(column.name());
    if (column.defaultValue() != null) {
      requireNoSource("give a column a DEFAULT");
      isFenced = true;
    }
    builder.addColumn(column, false, hasRows());
    ColumnDetails.Origin origin = builder.createConstraints().details().getLast().origin();
    if (hasRows() && !origin.wasNullable() && origin.missingValue() == null) {
      throw new SchemaException(
          "added column %s cannot have NOT NULL without a DEFAULT, because it is NULL in the existing rows"
              .formatted(column.name()));
    }
  }

  private void requireUnusedName(String name) {
    DdlReader.requireDistinct(
        Stream.concat(table.columns().stream().map(Column::name), Stream.of(name)));
  }

  private void startValidation(Check check, State state) {
    storeTable();
    String name = requireNonNull(check.constraint()).name();
    int viewId = views.addValidation(tables.get(table.id()), name, check);
    builder.setCheckState(check, state, viewId);
  }

  private void validateConstraint(String name) {
    Check check = findCheck(name);
    if (check == null && findNotNullColumn(name) < 0) {
      throw createMissingConstraintError(name);
    }
    if (check != null && requireNonNull(check.constraint()).state() == State.NOT_VALID) {
      startValidation(check, State.VALIDATING);
    }
  }

  private void dropConstraint() {
    boolean skipsMissing = tokens.acceptAll("if", "exists");
    String name = tokens.readName();
    var _ = reader.readCascade();
    Check check = findCheck(name);
    if (check != null) {
      builder.dropCheck(check);
      views.dropValidation(requireNonNull(check.constraint()).validationViewId());
    } else if (findNotNullColumn(name) >= 0) {
      dropNotNull(findNotNullColumn(name));
    } else if (name.equalsIgnoreCase(table.name() + "_pkey")) {
      throw new SchemaException("the PRIMARY KEY of table " + table + " cannot be changed");
    } else if (!skipsMissing) {
      throw createMissingConstraintError(name);
    }
  }

  private @Nullable Check findCheck(String name) {
    return table.constraints().checks().stream()
        .filter(
            check -> check.constraint() != null && check.constraint().name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  private int findNotNullColumn(String constraintName) {
    for (int i = 0; i < table.columns().size(); i++) {
      if (!table.columns().get(i).nullable()
          && constraintName.equalsIgnoreCase(table.getDetails(i).origin().notNullName())) {
        return i;
      }
    }
    return -1;
  }

  private SchemaException createMissingConstraintError(String name) {
    return new SchemaException(
        "constraint %s of table %s does not exist; its CHECKs are %s"
            .formatted(
                name,
                table,
                table.listCheckConstraints().stream().map(CheckConstraint::name).toList()));
  }

  private void dropColumn() {
    tokens.accept("column");
    boolean skipsMissing = tokens.acceptAll("if", "exists");
    String name = reader.readName();
    boolean cascades = reader.readCascade();
    if (skipsMissing && Column.findIndexInAnyCase(table.columns(), name) < 0) {
      return;
    }
    int columnIndex = resolveColumn(name);
    requireValueColumn(columnIndex, "be dropped");
    requireDroppableFromRows(columnIndex, name);
    List<DeclaredView> dependants =
        views.listUsers(table, columnIndex).stream()
            .filter(view -> view.refersToColumn(table.id(), columnIndex))
            .toList();
    views.dropDependants("column " + name + " of table " + table, dependants, cascades);
    requireNullableInPlans(columnIndex, name);
    for (Check check : table.constraints().checks()) {
      if (check.constraint() != null && check.source().columnIndexes().contains(columnIndex)) {
        views.dropValidation(check.constraint().validationViewId());
      }
    }
    builder.dropColumn(columnIndex);
    isFenced = true;
  }

  /** Until their replacement is ready, the current rows have the column as NULL in new events. */
  private void requireDroppableFromRows(int columnIndex, String name) {
    for (DeclaredView view : views.listRowViewsWithColumn(table, columnIndex)) {
      CurrentRows rows = requireNonNull(view.findCurrentRows());
      if (rows.options().timeIndex() == columnIndex
          || rows.options().sortIndexes().contains(columnIndex)) {
        throw new SchemaException(
            "column %s cannot be dropped, because the current rows of table %s are ordered by it"
                .formatted(name, table));
      }
      if (!rows.table().columns().get(columnIndex).nullable()) {
        throw new SchemaException(
            "column %1$s cannot be dropped, because it is NOT NULL in the current rows of table %2$s; apply ALTER TABLE %2$s ALTER %1$s DROP NOT NULL first, as a change of its own"
                .formatted(name, table));
      }
    }
  }

  /** A shared arrangement keeps the columns of a dropped view, and would get this one as NULL. */
  private void requireNullableInPlans(int columnIndex, String name) {
    List<String> viewNames =
        views.listUsers(table, columnIndex).stream()
            .filter(
                view ->
                    view.source().inputs().tables().stream()
                        .anyMatch(
                            planned ->
                                planned.id() == table.id()
                                    && !planned.columns().get(columnIndex).nullable()))
            .map(DeclaredView::name)
            .distinct()
            .toList();
    if (!viewNames.isEmpty()) {
      throw new SchemaException(
          "column %s cannot be dropped, because it is NOT NULL in the join state that the views %s share with a view that read it; apply REFRESH MATERIALIZED VIEW to them first, as a change of its own"
              .formatted(name, viewNames));
    }
  }

  private void renameColumn() {
    tokens.accept("column");
    int columnIndex = resolveColumn(reader.readName());
    tokens.expect("to");
    String name = reader.readName();
    requireNoSource("rename a column, which the source finds by its name");
    if (!name.equalsIgnoreCase(table.columns().get(columnIndex).name())) {
      requireUnusedName(name);
    }
    builder.renameColumn(columnIndex, name);
    isFenced = true;
  }

  private void alterColumn() {
    tokens.accept("column");
    int columnIndex = resolveColumn(reader.readName());
    if (tokens.accept("type") || tokens.acceptAll("set", "data", "type")) {
      widenColumn(columnIndex, TableElements.resolveType(reader.expressions.parseType()));
    } else if (tokens.acceptAll("drop", "not", "null")) {
      dropNotNull(columnIndex);
    } else if (tokens.acceptAll("set", "default")) {
      requireNoSource("give a column a DEFAULT");
      setDefault(columnIndex, reader.expressions.parseExpression());
    } else if (tokens.acceptAll("drop", "default")) {
      setDefault(columnIndex, null);
    } else if (tokens.acceptAll("set", "not", "null")) {
      if (table.columns().get(columnIndex).nullable()) {
        throw new SchemaException(
            "SET NOT NULL is not supported; use ADD CHECK (%s IS NOT NULL)"
                .formatted(table.columns().get(columnIndex).name()));
      }
    } else {
      throw tokens.createError("TYPE, DROP NOT NULL, SET DEFAULT or DROP DEFAULT");
    }
  }

  private void setDefault(int columnIndex, @Nullable Expression expression) {
    builder.setDefault(columnIndex, expression);
    isFenced = true;
  }

  private void dropNotNull(int columnIndex) {
    requireValueColumn(columnIndex, "be NULL");
    if (!table.columns().get(columnIndex).nullable()) {
      replaceUsers(columnIndex, false, () -> builder.dropNotNull(columnIndex));
    }
  }

  private void widenColumn(int columnIndex, DeclaredType type) {
    Column column = table.columns().get(columnIndex);
    TextType textType = table.constraints().textTypes().get(columnIndex);
    if (!isWider(columnIndex, type)) {
      throw new SchemaException(
          "column %s cannot get the type %s. A column can only be widened: an integer to a larger integer, a DECIMAL to more digits at the same scale, a VARCHAR(n) to a greater length or TEXT, and a CHAR(n) to a greater length"
              .formatted(column.name(), type.sql()));
    }
    if (type.type().equals(column.type()) && type.textType().equals(textType)) {
      builder.widenColumn(columnIndex, type);
    } else {
      replaceUsers(columnIndex, true, () -> builder.widenColumn(columnIndex, type));
    }
  }

  private boolean isWider(int columnIndex, DeclaredType declared) {
    ColumnType from = table.columns().get(columnIndex).type();
    ColumnType to = declared.type();
    if (from.isInteger()) {
      return INTEGER_TYPES.indexOf(to) >= INTEGER_TYPES.indexOf(from);
    }
    int maxLength = table.getDetails(columnIndex).maxLength();
    return from.kind() == to.kind()
        && from.scale() == to.scale()
        && from.precision() <= to.precision()
        && table.isPadded(columnIndex) == declared.textType().isChar()
        && (declared.maxLength() == 0 || (maxLength > 0 && maxLength <= declared.maxLength()));
  }

  /** Until the switch, ingestion keeps refusing the values that the old views cannot take. */
  private void replaceUsers(int columnIndex, boolean changesType, Runnable change) {
    List<DeclaredView> users = views.listUsers(table, columnIndex);
    builder.retainViewChecks(
        views.listViews().stream().map(DeclaredView::id).collect(Collectors.toSet()));
    // Only the length of a CHAR(n) is a part of a view's types.
    if (!changesType
        || !table.columns().get(columnIndex).type().isVarchar()
        || table.isPadded(columnIndex)) {
      for (DeclaredView view :
          Iterables.concat(users, views.listRowViewsWithColumn(table, columnIndex))) {
        builder.addViewCheck(view.id(), view.name(), columnIndex, changesType);
      }
    }
    change.run();
    storeTable();
    views.replaceViews(users);
    restartValidations(columnIndex);
  }

  /** A validation has the evaluator of the former column too. */
  private void restartValidations(int columnIndex) {
    for (Check check : tables.get(table.id()).constraints().checks()) {
      CheckConstraint constraint = check.constraint();
      if (constraint != null
          && constraint.validationViewId() != CheckConstraint.NO_VIEW_ID
          && check.source().columnIndexes().contains(columnIndex)) {
        views.dropValidation(constraint.validationViewId());
        startValidation(check, constraint.state());
      }
    }
  }

  private void requireValueColumn(int columnIndex, String action) {
    if (columnIndex == table.versionColumnIndex()
        || table.keyColumnIndexes().contains(columnIndex)) {
      throw new SchemaException(
          "column %s cannot %s, because it is the version_column or in the PRIMARY KEY of table %s"
              .formatted(table.columns().get(columnIndex).name(), action, table));
    }
  }

  private void requireNoSource(String action) {
    if (source != null) {
      throw new SchemaException(
          "table %s follows source %s, so it cannot %s; drop the source first"
              .formatted(table, source.name(), action));
    }
  }

  private int resolveColumn(String name) {
    int columnIndex = Column.findIndexInAnyCase(table.columns(), name);
    if (columnIndex < 0) {
      throw new SchemaException("column " + name + " does not exist in table " + table);
    }
    return columnIndex;
  }
}
