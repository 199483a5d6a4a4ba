package io.snaproll.schema;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers the types that PostgreSQL gives the expressions of a view or a CHECK, and lists each
 * operation whose value would differ under {@link TypeRules}. Those rules are part of the stored
 * format, so new DDL with such an operation is refused. One thread uses it.
 */
final class PostgresTypes {
  /** The distinctions that decide a value. Of two numeric types, the later holds both. */
  enum Type {
    /** A NULL or a string literal. */
    UNKNOWN,
    /** Also {@code smallint}. */
    INTEGER,
    BIGINT,
    NUMERIC,
    FLOAT,
    CHAR,
    VARCHAR,
    /** {@code text}, a boolean, a date or a timestamp. */
    OTHER;

    static Type of(Field field) {
      if (!field.type().isVarchar()) {
        return of(field.type());
      }
      return switch (field.textType().kind()) {
        case CHAR -> CHAR;
        case VARCHAR -> VARCHAR;
        case TEXT, LITERAL -> OTHER;
      };
    }

    static Type of(ColumnType type) {
      return switch (type.kind()) {
        case SMALLINT, INTEGER -> INTEGER;
        case BIGINT -> BIGINT;
        case DECIMAL -> NUMERIC;
        default -> OTHER;
      };
    }

    boolean isInteger() {
      return this == INTEGER || this == BIGINT;
    }

    boolean isNumber() {
      return isInteger() || this == NUMERIC || this == FLOAT;
    }
  }

  /** The patterns that match a text exactly if they match it with any trailing spaces. */
  private static final Pattern PADDING_INSENSITIVE_PATTERN =
      Pattern.compile("(?s)(.*[^ _%\\\\])?%+");

  /** The parser expands a simple CASE into equalities, whose source starts at its keyword. */
  private static final Pattern SIMPLE_CASE_PATTERN = Pattern.compile("(?i)case\\b");

  private final TermCompiler terms;
  private final IdentityHashMap<Relation, List<Type>> typesByRelation = new IdentityHashMap<>();
  private final Set<String> differences = new LinkedHashSet<>();

  PostgresTypes(TermCompiler terms) {
    this.terms = terms;
  }

  /** Returns a message with a remedy for each differing operation so far. */
  List<String> listDifferences() {
    return List.copyOf(differences);
  }

  Type inferType(Expression expression, List<Field> fields) {
    return new Row(fields, fields.stream().map(Type::of).toList()).inferType(expression);
  }

  List<Type> inferTypes(Relation relation) {
    List<Type> types = typesByRelation.get(relation);
    if (types == null) {
      types =
          switch (relation) {
            case Relation.TableRows table -> table.fields().stream().map(Type::of).toList();
            case Relation.Select select -> {
              Row row = openRow(select.input());
              var _ = row.inferType(select.filter().expression());
              yield row.inferTypes(select.values());
            }
            case Relation.Group group -> {
              Row row = openRow(group.input());
              yield Expressions.concat(
                  row.inferTypes(group.keys()),
                  group.aggregates().stream().map(row::inferAggregateType).toList());
            }
            case Relation.Rank rank -> {
              Row row = openRow(rank.input());
              var _ = row.inferTypes(rank.partition());
              var _ = row.inferTypes(rank.order().stream().map(Relation.SortKey::term).toList());
              yield Expressions.concat(inferTypes(rank.input()), List.of(Type.BIGINT));
            }
            case Relation.Join join -> inferJoinTypes(join);
            case Relation.Union union ->
                IntStream.range(0, union.fields().size())
                    .mapToObj(
                        i ->
                            findCommonType(
                                union.inputs().stream().map(input -> inferTypes(input).get(i))))
                    .toList();
          };
      typesByRelation.put(relation, types);
    }
    return types;
  }

  /** A column of USING has the wider type. It may stand for either side, so both get that type. */
  private List<Type> inferJoinTypes(Relation.Join join) {
    List<Type> types = Expressions.concat(inferTypes(join.left()), inferTypes(join.right()));
    Row row = new Row(join.fields(), types);
    var _ = row.inferType(join.condition().expression());
    List<Type> widenedTypes = new ArrayList<>(types);
    for (Expression condition : Expressions.splitConditions(join.condition().expression())) {
      if (join.type() != JoinType.FULL && RelationBinder.isUsingCondition(condition)) {
        Type common = findCommonType(((Call) condition).operands().stream().map(row::inferType));
        if (common.isNumber()) {
          Expressions.findSlots(condition).stream().forEach(i -> widenedTypes.set(i, common));
        }
      }
    }
    return widenedTypes;
  }

  private Row openRow(Relation relation) {
    return new Row(relation.fields(), inferTypes(relation));
  }

  /** Among other types than numbers, the first decides. */
  private static Type findCommonType(Stream<Type> types) {
    return types
        .filter(type -> type != Type.UNKNOWN)
        .reduce((first, next) -> first.isNumber() ? Comparators.max(first, next) : first)
        .orElse(Type.OTHER);
  }

  /** PostgreSQL applies minus signs to a literal before it chooses the literal's type. */
  private static @Nullable Long findInteger(Expression expression) {
    if (expression instanceof Call call && call.operator() == Operator.NEGATE) {
      Long value = findInteger(call.getOperand(0));
      return value == null ? null : -value;
    }
    return expression instanceof NumberLiteral(String text) ? Longs.tryParse(text) : null;
  }

  /** Infers the types of expressions over one row. */
  private final class Row {
    private final List<Type> columnTypes;
    private final TermCompiler.Row compiler;

    Row(List<Field> fields, List<Type> columnTypes) {
      this.columnTypes = columnTypes;
      compiler = terms.openRow(fields);
    }

    List<Type> inferTypes(List<Term> values) {
      return values.stream().map(value -> inferType(value.expression())).toList();
    }

    Type inferAggregateType(Aggregate aggregate) {
      Type type = inferType(aggregate.argument().expression());
      return switch (aggregate.function()) {
        case COUNT, COUNT_DISTINCT -> Type.BIGINT;
        case MIN, MAX -> type;
        case SUM -> type == Type.INTEGER ? Type.BIGINT : Comparators.max(type, Type.NUMERIC);
        case AVG -> Comparators.max(type, Type.NUMERIC);
      };
    }

    Type inferType(Expression expression) {
      return switch (expression) {
        case Slot(int index) -> findCommonType(Stream.of(columnTypes.get(index)));
        case NullLiteral _, StringLiteral _ -> Type.UNKNOWN;
        case NumberLiteral(String text) -> Type.of(Literals.parseNumber(text).type());
        case Call call -> {
          List<Type> operands = call.operands().stream().map(this::inferType).toList();
          Type type = inferCallType(call, operands);
          checkCall(call, operands, type);
          yield type;
        }
        default -> Type.OTHER;
      };
    }

    private Type inferCallType(Call call, List<Type> operands) {
      Type first = operands.getFirst();
      Type last = operands.getLast();
      return switch (call.operator()) {
        case NEGATE -> {
          Long value = findInteger(call);
          yield value == null
              ? first
              : ColumnType.INTEGER.canHold(value) ? Type.INTEGER : Type.BIGINT;
        }
        case ABS -> first;
        case ADD, MULTIPLY, DIVIDE, MODULO -> Comparators.max(first, last);
        case SUBTRACT ->
            last == Type.OTHER && !ExpressionCompiler.isInterval(call.getOperand(1))
                ? Type.INTEGER
                : Comparators.max(first, last);
        case ROUND, TRUNC, FLOOR, CEIL, CEILING ->
            first == Type.FLOAT || (first.isInteger() && operands.size() == 1)
                ? Type.FLOAT
                : Type.NUMERIC;
        case COALESCE, GREATEST, LEAST -> findCommonType(operands.stream());
        case CASE ->
            findCommonType(
                Stream.concat(
                    Stream.of(last),
                    IntStream.range(0, operands.size() / 2)
                        .mapToObj(i -> operands.get(2 * i + 1))));
        case NULLIF -> inferNullIfType(first, last);
        case CAST -> Expressions.isImplicitCast(call) ? first : inferCastType(call);
        case LENGTH, CHAR_LENGTH, STRPOS -> Type.INTEGER;
        case EXTRACT, CONVERT_UNIT, SCALE_AMOUNT -> Type.NUMERIC;
        default -> Type.OTHER;
      };
    }

    /** It is the type to which {@code =} converts its left operand. */
    private static Type inferNullIfType(Type first, Type last) {
      if (first.isNumber()) {
        return last.isInteger() ? first : Comparators.max(first, last);
      }
      return (first == Type.CHAR || last == Type.CHAR) && first != Type.OTHER && last != Type.OTHER
          ? Type.CHAR
          : Type.OTHER;
    }

    private Type inferCastType(Call cast) {
      if (((TypeName) cast.getOperand(1)).name().equals("varchar")) {
        return Type.VARCHAR;
      }
      return ExpressionCompiler.isInterval(cast) ? Type.OTHER : Type.of(compileField(cast).type());
    }

    private void checkCall(Call call, List<Type> operands, Type type) {
      Operator operator = call.operator();
      if (type == Type.FLOAT && operator != Operator.CAST) {
        checkFloat(call, operands);
      } else if (operator == Operator.DIVIDE) {
        boolean isTruncated =
            call.operands().stream().allMatch(operand -> compileField(operand).type().isInteger());
        if (isTruncated != type.isInteger()) {
          addDifference(
              call,
              "divides %s in PostgreSQL; cast the dividend with ::numeric, or both operands with ::bigint"
                  .formatted(isTruncated ? "decimals" : "integers"));
        }
      } else if (operands.contains(Type.CHAR)) {
        checkPadding(call, operands, type);
      }
    }

    /** A float is exact as long as it is a whole number of up to 53 bits. */
    private void checkFloat(Call call, List<Type> operands) {
      boolean isInexact =
          call.operator() == Operator.DIVIDE
              || (operands.equals(List.of(Type.BIGINT))
                  && !call.getOperand(0).isCallOf(Operator.DIVIDE))
              || call.operands().stream()
                  .anyMatch(
                      operand ->
                          operand.isCallOf(Operator.DIVIDE)
                              ? operands.contains(Type.FLOAT) && hasFraction(call)
                              : hasFraction(operand));
      if (isInexact) {
        addDifference(
            call,
            "has floating-point rounding in PostgreSQL, where ROUND, TRUNC, FLOOR and CEIL of an"
                + " integer are floats; omit that function, or cast its argument with ::numeric");
      }
    }

    private boolean hasFraction(Expression value) {
      return compileField(value).type().scale() > 0;
    }

    private void checkPadding(Call call, List<Type> operands, Type type) {
      Operator operator = call.operator();
      if (operator == Operator.LIKE || operator == Operator.ILIKE) {
        if (!PADDING_INSENSITIVE_PATTERN
            .matcher(Literals.readString(call.getOperand(1)))
            .matches()) {
          addDifference(
              call, "matches the padding of a CHAR(n) in PostgreSQL; apply rtrim to the value");
        }
      } else if (operator == Operator.NULLIF
          && (type == Type.CHAR) != (operands.getFirst() == Type.CHAR)) {
        addDifference(
            call, "converts its result in PostgreSQL; apply rtrim to the CHAR(n) operand");
      } else if ((operator.isCondition() || operator == Operator.NULLIF)
          && IntStream.range(0, operands.size())
              .anyMatch(i -> isComparedDifferently(call, call.getOperand(i), operands.get(i)))) {
        addDifference(
            call, "treats trailing spaces differently in PostgreSQL; apply rtrim to both operands");
      }
    }

    /** Beside a CHAR(n), a {@code varchar} loses its trailing spaces, and so does a list of IN. */
    private boolean isComparedDifferently(Call comparison, Expression operand, Type type) {
      if (type == Type.UNKNOWN) {
        // The literal subject of a simple CASE is a text, which keeps its trailing spaces.
        return comparison.operator() == Operator.EQUAL
            && operand.equals(comparison.getOperand(0))
            && operand instanceof StringLiteral(String text)
            && text.endsWith(" ")
            && SIMPLE_CASE_PATTERN.matcher(comparison.getSource()).lookingAt();
      }
      if (Expressions.isConstant(operand)) {
        return (type == Type.VARCHAR || comparison.operator() == Operator.IN)
            && operand.contains(node -> node instanceof StringLiteral(String s) && s.endsWith(" "));
      }
      return Type.of(compileField(operand)) != type;
    }

    private Field compileField(Expression value) {
      return compiler.compileValue(value).field();
    }

    private void addDifference(Call call, String description) {
      differences.add(call.getSource() + " " + description);
    }
  }
}
