package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.createRefusal;
import static io.snaproll.sql.bind.Datums.requireSupport;

import io.snaproll.sql.engine.EngineCatalog;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.LongCall.Kind;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the expressions of a {@link QueryTree} into scalars, and throws for one that only the
 * engine evaluates. A scalar of type CHAR never has trailing spaces. Immutable.
 *
 * @param columns returns the scalar of a VAR, an aggregate or a window function
 * @param subqueries returns the plan of a QUERY with one column
 * @param caseOperand the operand of the enclosing simple CASE
 */
record ScalarBinder(
    EngineCatalog catalog,
    Function<QueryTree, Scalar> columns,
    Function<QueryTree, Scalar.Subquery> subqueries,
    @Nullable Scalar caseOperand) {

  private static final int EXTERNAL_PARAMETER = 0;
  private static final int ANY_SUBLINK = 2;
  private static final int SCALAR_SUBLINK = 4;
  private static final int MAX_EXTREME_OPERAND_COUNT = 32;
  private static final int CHAR_ARRAY_OID = 1_014;
  private static final Set<Integer> TEXT_ARRAY_OIDS = Set.of(1_009, CHAR_ARRAY_OID, 1_015);
  private static final Scalar TRUE = Scalar.ofValue(SqlType.BOOLEAN, true);
  private static final Scalar FALSE = Scalar.ofValue(SqlType.BOOLEAN, false);

  /** An array whose elements are known before any row is read; they are null if it is NULL. */
  record ConstantArray(
      SqlType type, Function<Execution, @Nullable List<@Nullable Object>> elements) {}

  /** Returns a binder of expressions that read no relation. */
  static ScalarBinder createForConstants(EngineCatalog catalog) {
    return new ScalarBinder(
        catalog,
        _ -> {
          throw createRefusal("a column here");
        },
        _ -> {
          throw createRefusal("a subquery here");
        },
        null);
  }

  static Scalar keepIf(Scalar condition, Scalar value) {
    return new Scalar.Case(
        value.type(), List.of(condition, value, Scalar.ofValue(value.type(), null)));
  }

  ScalarBinder withColumns(Function<QueryTree, Scalar> otherColumns) {
    return new ScalarBinder(catalog, otherColumns, subqueries, null);
  }

  /** The frames of a stream would overflow the stack within the limit of nesting. */
  List<Scalar> bindAll(List<QueryTree> nodes) {
    List<Scalar> scalars = new ArrayList<>();
    for (QueryTree node : nodes) {
      scalars.add(bind(node));
    }
    return List.copyOf(scalars);
  }

  Scalar bind(QueryTree node) {
    List<QueryTree> operands = node.getList("args");
    return switch (node.tag()) {
      case "VAR", "AGGREF", "WINDOWFUNC" -> columns.apply(node);
      case "TARGETENTRY" -> bind(node.get("expr"));
      case "CONST" -> {
        Object value = Datums.readConstant(node);
        requireSupport(
            !isChar(node) || Objects.equals(value, Values.trimPadding(value)), "a padded CHAR");
        yield Scalar.ofValue(resolveType(node), value);
      }
      case "PARAM" -> {
        requireSupport(!isChar(node), "a padded CHAR");
        yield bindParameter(node);
      }
      case "CASETESTEXPR" -> Objects.requireNonNull(caseOperand);
      case "RELABELTYPE" -> {
        requireSupport(resolveType(node) == SqlType.TEXT && !isChar(node), "this cast");
        yield bind(node.get("arg"));
      }
      case "COERCEVIAIO" -> {
        Scalar value = bind(node.get("arg"));
        requireSupport(value.type() != SqlType.BOOLEAN && !isChar(node), "this cast");
        yield Functions.cast(value, resolveType(node));
      }
      case "FUNCEXPR" -> {
        requireSupport(!isChar(node) && node.get("funcretset").is("false"), "this function");
        yield Functions.bindFunction(
            catalog.getFunctionName(node), resolveType(node), bindAll(operands));
      }
      case "OPEXPR" -> bindOperator(node);
      case "BOOLEXPR" ->
          node.get("boolop").is("not")
              ? Functions.negateCondition(bind(operands.getFirst()))
              : Scalar.fold(new Scalar.Junction(node.get("boolop").is("and"), bindAll(operands)));
      case "NULLTEST" ->
          negateIf(node.getInt("nulltesttype") != 0, testNull(bind(node.get("arg"))));
      case "BOOLEANTEST" -> bindBooleanTest(bind(node.get("arg")), node.getInt("booltesttype"));
      case "CASEEXPR" -> bindCase(node);
      case "COALESCEEXPR" -> Scalar.fold(new Scalar.Coalesce(resolveType(node), bindAll(operands)));
      case "NULLIFEXPR", "DISTINCTEXPR" -> bindEqualityTest(node);
      case "MINMAXEXPR" -> bindExtreme(bindAll(operands), node.getInt("op") == 0);
      case "SCALARARRAYOPEXPR" -> bindArrayTest(node);
      case "SUBLINK" -> bindSubquery(node);
      default -> throw createRefusal(node.tag());
    };
  }

  /** Binds an operand of a comparison, for which the padding of a CHAR does not count. */
  Scalar bindOperand(QueryTree node) {
    if (!isChar(node) || !(node.is("CONST") || node.is("PARAM") || node.is("RELABELTYPE"))) {
      return bind(node);
    }
    Scalar text =
        node.is("CONST")
            ? Scalar.ofValue(SqlType.TEXT, Datums.readConstant(node))
            : node.is("PARAM") ? bindParameter(node) : bind(node.get("arg"));
    return Functions.createCall(
        SqlType.TEXT,
        List.of(text),
        (values, _) -> Objects.requireNonNull(Values.trimPadding(values[0])));
  }

  ConstantArray bindArray(QueryTree node) {
    ConstantArray array = bindPaddedArray(node);
    return node.getTypeOid() != CHAR_ARRAY_OID
        ? array
        : new ConstantArray(
            array.type,
            array.elements.andThen(
                elements ->
                    elements == null ? null : elements.stream().map(Values::trimPadding).toList()));
  }

  private ConstantArray bindPaddedArray(QueryTree node) {
    if (node.is("ARRAYCOERCEEXPR")) {
      requireSupport(
          node.get("elemexpr").is("RELABELTYPE") && TEXT_ARRAY_OIDS.contains(node.getTypeOid()),
          "this cast of an array");
      return bindArray(node.get("arg"));
    }
    SqlType type = resolveElementType(node.getTypeOid());
    if (node.is("PARAM") && node.getInt("paramkind") == EXTERNAL_PARAMETER) {
      int index = node.getInt("paramid") - 1;
      return new ConstantArray(
          type,
          execution ->
              execution.arguments().parameters().get(index) instanceof List<?> elements
                  ? new ArrayList<>(elements)
                  : null);
    }
    requireSupport(node.is("ARRAYEXPR") && node.get("multidims").is("false"), "this array");
    List<Scalar> elements = node.getList("elements").stream().map(this::bindOperand).toList();
    requireSupport(elements.stream().allMatch(Scalar::isConstant), "an array of columns");
    return new ConstantArray(
        type, execution -> elements.stream().map(execution::evaluateConstant).toList());
  }

  private static SqlType resolveElementType(int arrayOid) {
    for (SqlType type : SqlType.values()) {
      if (type.arrayOid() == arrayOid && isDecoded(type)) {
        return type;
      }
    }
    requireSupport(TEXT_ARRAY_OIDS.contains(arrayOid), "an array of this type");
    return SqlType.TEXT;
  }

  /** A parameter of another type stays encoded. */
  private static boolean isDecoded(SqlType type) {
    return type != SqlType.INTERVAL && type != SqlType.DOUBLE;
  }

  private static SqlType resolveType(QueryTree node) {
    return Datums.resolveType(node.getTypeOid());
  }

  private static boolean isChar(QueryTree node) {
    return node.getTypeOid() == Datums.CHAR_OID;
  }

  private static Scalar negateIf(boolean negates, Scalar condition) {
    return negates ? Functions.negateCondition(condition) : condition;
  }

  private static Scalar testNull(Scalar value) {
    return Scalar.fold(new Scalar.IsNull(value));
  }

  private static Scalar bindParameter(QueryTree node) {
    requireSupport(
        node.getInt("paramkind") == EXTERNAL_PARAMETER && isDecoded(resolveType(node)),
        "this parameter");
    int index = node.getInt("paramid") - 1;
    return Scalar.ofArgument(resolveType(node), arguments -> arguments.parameters().get(index));
  }

  private Scalar bindOperator(QueryTree node) {
    String name = catalog.getOperatorName(node);
    List<QueryTree> operands = node.getList("args");
    Kind comparison = Functions.COMPARISONS_BY_NAME.get(name);
    return comparison == null
        ? Functions.bindOperator(name, resolveType(node), bindAll(operands))
        : Functions.compare(
            comparison, bindOperand(operands.getFirst()), bindOperand(operands.getLast()));
  }

  /** The tests are IS TRUE, IS FALSE and IS UNKNOWN, each followed by its negation. */
  private static Scalar bindBooleanTest(Scalar value, int test) {
    Scalar positive =
        test / 2 == 2
            ? testNull(value)
            : Scalar.fold(
                new Scalar.Coalesce(
                    SqlType.BOOLEAN, List.of(negateIf(test / 2 == 1, value), FALSE)));
    return negateIf(test % 2 == 1, positive);
  }

  private Scalar bindCase(QueryTree node) {
    // Each test evaluates the operand again, so nested ones would take exponential time.
    requireSupport(node.get("arg").findAll("CASEEXPR").isEmpty(), "a CASE of a CASE");
    ScalarBinder tests =
        node.has("arg")
            ? new ScalarBinder(catalog, columns, subqueries, bindOperand(node.get("arg")))
            : this;
    List<Scalar> operands = new ArrayList<>();
    for (QueryTree branch : node.getList("args")) {
      operands.add(tests.bind(branch.get("expr")));
      operands.add(bind(branch.get("result")));
    }
    operands.add(bind(node.get("defresult")));
    return Scalar.fold(new Scalar.Case(resolveType(node), operands));
  }

  /** Binds NULLIF or IS DISTINCT FROM. */
  private Scalar bindEqualityTest(QueryTree node) {
    List<QueryTree> nodes = node.getList("args");
    boolean isNullIf = node.is("NULLIFEXPR");
    List<Scalar> operands =
        List.of(
            isNullIf ? bind(nodes.getFirst()) : bindOperand(nodes.getFirst()),
            bindOperand(nodes.getLast()));
    Scalar first = new Scalar.Column(operands.getFirst().type(), 0);
    Scalar second = new Scalar.Column(operands.getLast().type(), 1);
    Scalar differs = Functions.compare(Kind.NOT_EQUAL, first, second);
    Scalar body =
        isNullIf
            ? keepIf(new Scalar.Coalesce(SqlType.BOOLEAN, List.of(differs, TRUE)), first)
            : new Scalar.Coalesce(
                SqlType.BOOLEAN,
                List.of(
                    differs, Functions.compare(Kind.NOT_EQUAL, testNull(first), testNull(second))));
    return Scalar.fold(new Scalar.Apply(operands, body));
  }

  /** GREATEST and LEAST skip NULLs, and keep the first of equal values. */
  private static Scalar bindExtreme(List<Scalar> operands, boolean isGreatest) {
    requireSupport(operands.size() <= MAX_EXTREME_OPERAND_COUNT, "so many operands");
    Scalar result = operands.getFirst();
    Scalar first = new Scalar.Column(result.type(), 0);
    Scalar second = new Scalar.Column(result.type(), 1);
    Scalar isBeyond = Functions.compare(isGreatest ? Kind.GREATER : Kind.LESS, second, first);
    Scalar body =
        new Scalar.Case(result.type(), List.of(isBeyond, second, testNull(first), second, first));
    for (Scalar operand : operands.subList(1, operands.size())) {
      result = Scalar.fold(new Scalar.Apply(List.of(result, operand), body));
    }
    return result;
  }

  /** Binds {@code = ANY} or {@code <> ALL}. */
  private Scalar bindArrayTest(QueryTree node) {
    boolean isAny = node.get("useOr").is("true");
    requireSupport(catalog.getOperatorName(node).equals(isAny ? "=" : "<>"), "this ANY or ALL");
    ConstantArray array = bindArray(node.getList("args").getLast());
    Operator elements =
        new Operator.Elements(
            array.type,
            array.elements.andThen(
                values -> values == null ? Collections.singletonList(null) : values));
    Scalar operand = bindOperand(node.getList("args").getFirst());
    return negateIf(
        !isAny, Scalar.fold(createMembership(operand, array.type, new Operator.Shared(elements))));
  }

  private static Scalar createMembership(Scalar operand, SqlType type, Operator.Shared members) {
    Scalar member = new Scalar.Column(type, 0);
    List<Scalar> aligned = Functions.alignOperands(operand, member);
    requireSupport(aligned.getLast().equals(member), "a list of a narrower type");
    return new Scalar.Membership(aligned.getFirst(), members);
  }

  private Scalar bindSubquery(QueryTree node) {
    Scalar.Subquery query = subqueries.apply(node.get("subselect"));
    return switch (node.getInt("subLinkType")) {
      case SCALAR_SUBLINK -> query;
      case ANY_SUBLINK -> {
        QueryTree test = node.get("testexpr");
        requireSupport(
            test.is("OPEXPR") && catalog.getOperatorName(test).equals("="), "this ANY of a query");
        QueryTree member = test.getList("args").getLast();
        member = member.is("RELABELTYPE") && !isChar(member) ? member.get("arg") : member;
        requireSupport(member.is("PARAM"), "a query of a narrower type");
        yield createMembership(
            bindOperand(test.getList("args").getFirst()), query.type(), query.plan());
      }
      default -> throw createRefusal("this subquery");
    };
  }
}
