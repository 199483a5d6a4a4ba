package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of a CREATE MATERIALIZED VIEW statement that follow the view's name. Immutable.
 *
 * @param tables those of FROM, whose columns are the {@code scope}
 * @param filter the conjunction of WHERE and of each join's condition
 */
record ViewStatement(
    Header header,
    List<Output> outputs,
    List<ViewFormula.Input> tables,
    Scope scope,
    Expression filter,
    List<Expression> groups) {
  static final String SHARD_OPTION = "shard_column";
  static final String UNIT_OPTION = "unit_column";
  static final Expression TRUE = new BooleanLiteral(true);

  /** Each further table is a stage of operator buckets. */
  private static final int MAX_TABLE_COUNT = 8;

  /** By the word at which the parser stops, the feature of SQL that views lack. */
  private static final Map<String, String> UNSUPPORTED_FEATURES =
      Map.ofEntries(
          Map.entry("avg", "AVG"),
          Map.entry("min", "MIN"),
          Map.entry("max", "MAX"),
          Map.entry("distinct", "DISTINCT"),
          Map.entry("having", "HAVING"),
          Map.entry("select", "a subquery"),
          Map.entry("exists", "a subquery"),
          Map.entry("with", "WITH"),
          Map.entry("union", "UNION"),
          Map.entry("intersect", "INTERSECT"),
          Map.entry("except", "EXCEPT"),
          Map.entry("over", "a window function"),
          Map.entry("row_number", "a window function"),
          Map.entry("rank", "a window function"));

  /** The options, and the SELECT as written, without comments. */
  record Header(Map<String, String> options, String sql) {
    static Header parse(DdlReader reader) {
      Map<String, String> options = reader.readOptions(SHARD_OPTION, UNIT_OPTION);
      reader.tokens.expect("as");
      return new Header(options, reader.tokens.getRemainingSql());
    }
  }

  record Output(Expression expression, @Nullable String alias) {}

  static ViewStatement parse(DdlReader reader, List<Table> definedTables) {
    try {
      return parseClauses(reader, definedTables);
    } catch (SyntaxException e) {
      Token token = reader.tokens.peek();
      String feature = UNSUPPORTED_FEATURES.get(token.text());
      if (feature == null || token.kind() != Token.Kind.WORD) {
        throw e;
      }
      throw new SchemaException(
          "%s is not supported in a view, at %s"
              .formatted(feature, ValueText.quote(e.getRemainingSql())));
    }
  }

  private static ViewStatement parseClauses(DdlReader reader, List<Table> definedTables) {
    TokenReader tokens = reader.tokens;
    Supplier<Expression> parser = reader.expressions::parseExpression;
    Header header = Header.parse(reader);
    tokens.expect("select");
    List<Output> outputs =
        tokens.readList(() -> new Output(parser.get(), reader.readAlias(",", "from")));
    tokens.expect("from");
    FromParser from = new FromParser(reader, definedTables);
    from.parseClause();
    if (tokens.accept("where")) {
      from.conditions.add(parser.get());
    }
    List<Expression> groups = tokens.acceptAll("group", "by") ? tokens.readList(parser) : List.of();
    tokens.expectEnd();
    return new ViewStatement(
        header,
        outputs,
        List.copyOf(from.tables),
        new Scope(List.copyOf(from.inputs)),
        combineConditions(from.conditions),
        groups);
  }

  static Expression combineConditions(List<Expression> conditions) {
    return switch (conditions.size()) {
      case 0 -> TRUE;
      case 1 -> conditions.getFirst();
      default -> new Call(Operator.AND, List.copyOf(conditions), "the view's conditions");
    };
  }

  /** Replaces the names of columns with their indexes in the scope. */
  Expression resolveColumns(Expression expression) {
    return expression.replace(
        node -> node instanceof Name column ? new Slot(scope.resolveColumn(column)) : null);
  }

  private static final class FromParser {
    final List<ViewFormula.Input> tables = new ArrayList<>();
    final List<Scope.Input> inputs = new ArrayList<>();
    final List<Expression> conditions = new ArrayList<>();
    private final DdlReader reader;
    private final TokenReader tokens;
    private final List<Table> definedTables;

    /** JOIN binds tighter than a comma, so USING sees only the inputs from this one on. */
    private int firstJoinedIndex;

    FromParser(DdlReader reader, List<Table> definedTables) {
      this.reader = reader;
      this.definedTables = definedTables;
      tokens = reader.tokens;
    }

    void parseClause() {
      parseTable(false);
      while (true) {
        if (tokens.accept(",")) {
          firstJoinedIndex = inputs.size();
          parseTable(false);
        } else if (tokens.acceptAll("cross", "join")) {
          parseTable(false);
        } else if (tokens.accept("join") || tokens.acceptAll("inner", "join")) {
          parseTable(true);
        } else {
          break;
        }
      }
      for (String kind : List.of("left", "right", "full", "natural")) {
        if (tokens.peek().is(kind)) {
          throw new SchemaException(
              Ascii.toUpperCase(kind)
                  + " JOIN is not supported; a view has inner joins with ON or USING");
        }
      }
      DdlReader.requireDistinct(inputs.stream().map(Scope.Input::qualifier));
    }

    private void parseTable(boolean hasCondition) {
      if (tokens.peek().is("(") || tokens.peek(1).is("(")) {
        throw new SchemaException(
            "FROM must name a table; a subquery or function is not supported");
      }
      if (tables.size() == MAX_TABLE_COUNT) {
        throw new SchemaException("a view reads at most " + MAX_TABLE_COUNT + " tables");
      }
      Table table = resolveTable(reader.readName());
      String qualifier = requireNonNullElse(reader.readAlias("where", "group"), table.name());
      Set<Integer> mergedIndexes = new HashSet<>();
      if (hasCondition && tokens.acceptAll("using", "(")) {
        for (String name : tokens.readList(reader::readName)) {
          mergedIndexes.add(addUsingCondition(name, qualifier, table));
        }
        tokens.expect(")");
      } else if (hasCondition) {
        tokens.expect("on");
        conditions.add(reader.expressions.parseExpression());
      }
      tables.add(new ViewFormula.Input(table, qualifier));
      inputs.add(Scope.Input.ofTable(qualifier, table, mergedIndexes));
    }

    /** Returns the column's index in {@code table}. The earlier table's column stands for both. */
    private int addUsingCondition(String name, String qualifier, Table table) {
      Scope left = new Scope(List.copyOf(inputs.subList(firstJoinedIndex, inputs.size())));
      Scope right = new Scope(List.of(Scope.Input.ofTable(qualifier, table, Set.of())));
      int leftIndex = left.resolveColumn(new Name(null, name));
      int rightIndex = right.resolveColumn(new Name(null, name));
      ColumnType leftType = left.columns().get(leftIndex).type();
      ColumnType rightType = right.columns().get(rightIndex).type();
      if (!(leftType.equals(rightType) || (leftType.isInteger() && rightType.isInteger()))
          || left.textTypes().get(leftIndex).isChar()
              != right.textTypes().get(rightIndex).isChar()) {
        throw new SchemaException(
            "the columns of USING (%s) have different types; use ON".formatted(name));
      }
      String leftQualifier =
          inputs.get(firstJoinedIndex + left.findInputIndex(leftIndex)).qualifier();
      conditions.add(
          new Call(
              Operator.EQUAL,
              List.of(new Name(leftQualifier, name), new Name(qualifier, name)),
              "USING (" + name + ")"));
      return rightIndex;
    }

    private Table resolveTable(String name) {
      return definedTables.stream()
          .filter(table -> table.name().equalsIgnoreCase(name))
          .findFirst()
          .orElseThrow(
              () ->
                  new SchemaException(
                      "table %s is not defined before the view; a view on a view is not supported"
                          .formatted(name)));
    }
  }
}
