package io.snaproll.schema;

import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.TokenReader;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE MATERIALIZED VIEW statement with all that fixes its meaning, so that a later rename or
 * release does not change it. The text takes less memory than its tokens. Immutable; the methods
 * need the stack of a {@link CompilerThread}.
 *
 * @param validatedCheck replaces the filter of a view that has no group, and fails on a violation
 */
record ViewSource(
    String sql,
    int ddlVersion,
    ZoneResolver zones,
    ViewInputs inputs,
    @Nullable CurrentRows currentRows,
    @Nullable Check validatedCheck) {
  /** The words up to the view's name. */
  record Prefix(boolean replaces, boolean skipsExisting, String name) {
    /** Returns null, and reads nothing, if the statement is of another kind. */
    static @Nullable Prefix tryParse(DdlReader reader) {
      TokenReader tokens = reader.tokens;
      boolean replaces = reader.acceptViewCommand("create", "or", "replace");
      if (!replaces && !reader.acceptViewCommand("create")) {
        return null;
      }
      boolean skipsExisting = tokens.acceptAll("if", "not", "exists");
      if (replaces && skipsExisting) {
        throw new SchemaException("OR REPLACE and IF NOT EXISTS exclude each other");
      }
      return new Prefix(replaces, skipsExisting, reader.readName());
    }
  }

  ViewSource withInputs(ViewInputs otherInputs) {
    return new ViewSource(sql, ddlVersion, zones, otherInputs, currentRows, validatedCheck);
  }

  TermCompiler createTermCompiler() {
    return new TermCompiler(zones, ddlVersion);
  }

  boolean needsPlan() {
    return currentRows == null && parse(ViewStatement::parse).findSummedTable(inputs) == null;
  }

  ViewDeclaration bindDeclaration(String name) {
    return bindDeclaration(name, inputs, createTermCompiler());
  }

  ViewDeclaration bindDeclaration(String name, RelationBinder.Catalog catalog, TermCompiler terms) {
    return parse(
        reader -> RelationBinder.bindView(name, ViewStatement.parse(reader), catalog, terms));
  }

  NameBindings findNameBindings() {
    return parse(
        reader ->
            RelationBinder.findNameBindings(
                ViewStatement.parse(reader).query(), inputs, createTermCompiler()));
  }

  View compileView(
      int viewId, String name, @Nullable ViewPlan plan, Supplier<ViewDeclaration> declaration) {
    if (currentRows != null) {
      Table table = currentRows.table();
      var compiler = new ExpressionCompiler(Scope.ofTable(table.name(), table), zones, ddlVersion);
      return currentRows.compileView(viewId, parse(ViewStatement::parse), compiler, declaration);
    }
    return plan == null
        ? parse(this::compileSums).createView(viewId, name, declaration, validatedCheck)
        : new PlanBinder(plan, inputs.tables(), zones, ddlVersion)
            .bindView(viewId, name, parse(ViewStatement.Header::parse).sql(), declaration);
  }

  private ViewCompiler compileSums(DdlReader reader) {
    ViewStatement statement = ViewStatement.parse(reader);
    Table table = statement.findSummedTable(inputs);
    if (table == null) {
      throw new SchemaException("the view has no stored plan");
    }
    return new ViewCompiler(statement, table, zones, ddlVersion);
  }

  /** {@code parser} starts behind the view's name. */
  private <T> T parse(Function<DdlReader, T> parser) {
    return DdlReader.compileInGrammar(
        Lexer.split(sql).getFirst(),
        ddlVersion,
        reader -> {
          if (ddlVersion >= SchemaDefinition.RELEASE_5_DDL_VERSION) {
            reader.expressions.enableUnicodeCaseMappings();
          }
          var _ = Prefix.tryParse(reader);
          return parser.apply(reader);
        });
  }
}
