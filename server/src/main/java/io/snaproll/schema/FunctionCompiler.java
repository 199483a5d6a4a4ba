package io.snaproll.schema;

import io.snaproll.schema.Formula.Function.Kind;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Operator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the operands of the functions of text and time, with PostgreSQL's signatures. */
final class FunctionCompiler {
  private final ExpressionCompiler compiler;
  private final Call call;
  private final Supplier<SqlFragment> source;

  private FunctionCompiler(ExpressionCompiler compiler, Call call, Supplier<SqlFragment> source) {
    this.compiler = compiler;
    this.call = call;
    this.source = source;
  }

  /** Returns null for any other operator. */
  static @Nullable TypedExpression compileCall(
      ExpressionCompiler compiler, Call call, Supplier<SqlFragment> source) {
    return new FunctionCompiler(compiler, call, source).compile();
  }

  private @Nullable TypedExpression compile() {
    return switch (call.operator()) {
      case CONCATENATE -> compileConcatenation();
      case CONCAT -> compileConcat();
      case LENGTH, CHAR_LENGTH -> apply(Kind.LENGTH, compileText(0));
      case STRPOS -> apply(Kind.POSITION, compileText(0), compileText(1));
      case SUBSTRING, SUBSTR ->
          apply(
              Kind.SUBSTRING,
              compileText(0),
              compileInteger(1),
              call.operands().size() > 2
                  ? compileInteger(2)
                  // From the least INTEGER, it still reaches the end of any text.
                  : TypedExpression.ofConstant(ColumnType.BIGINT, 1L << 32));
      case LEFT -> apply(Kind.LEFT, compileText(0), compileInteger(1));
      case RIGHT -> apply(Kind.RIGHT, compileText(0), compileInteger(1));
      case LTRIM -> apply(Kind.TRIM_LEFT, compileText(0), compileTrimmedCharacters());
      case RTRIM -> apply(Kind.TRIM_RIGHT, compileText(0), compileTrimmedCharacters());
      case BTRIM ->
          apply(
              Kind.TRIM_LEFT,
              apply(Kind.TRIM_RIGHT, compileText(0), compileTrimmedCharacters()),
              compileTrimmedCharacters());
      case REPLACE -> apply(Kind.REPLACE, compileText(0), compileText(1), compileText(2));
      case SPLIT_PART -> apply(Kind.SPLIT_PART, compileText(0), compileText(1), compileInteger(2));
      case EXTRACT ->
          compileExtraction(Literals.readString(call.getOperand(0)), call.getOperand(1));
      case DATE_BIN -> compileBin();
      case GREATEST, LEAST ->
          Logic.findExtreme(
              call.operands().stream().map(compiler::compileValue).toList(),
              call.operator() == Operator.GREATEST,
              source.get());
      default -> null;
    };
  }

  /** Returns text as it is, and the digits of an integer. */
  static TypedExpression convertToText(TypedExpression value, SqlFragment source) {
    if (!value.type().isVarchar() && !value.type().isInteger()) {
      throw new SchemaException(
          "%s converts %s to text, which is supported only for integers"
              .formatted(source.sql(), value.type()));
    }
    return value.type().isVarchar()
        ? value
        : StringFunctions.call(Kind.FORMAT_INTEGER, List.of(value), source);
  }

  /** A difference of timestamps is no value, but its {@code epoch} is. */
  private TypedExpression compileExtraction(String field, Expression time) {
    if (!(time instanceof Call difference)
        || difference.operator() != Operator.SUBTRACT
        || ExpressionCompiler.isInterval(difference.getOperand(1))
        || !field.equalsIgnoreCase("epoch")) {
      return TimeFields.extract(field, compiler.compileTime(time));
    }
    TypedExpression end = compiler.compileTime(difference.getOperand(0));
    if (end.type().equals(ColumnType.DATE)) {
      TypedExpression dayCount =
          compiler.compileAs(difference.getOperand(1), TypeRules::fitsInteger, "an INTEGER");
      return TimeFields.extract(
          field, ExpressionCompiler.compileDays(end, false, dayCount, source.get()));
    }
    TypedExpression start =
        compiler.compileAs(difference.getOperand(1), end.type()::equals, "a " + end.type());
    return Arithmetic.subtract(
        TimeFields.extract(field, end), TimeFields.extract(field, start), source.get());
  }

  private TypedExpression compileConcatenation() {
    TypedExpression left = compiler.compileValue(call.getOperand(0));
    TypedExpression right = compiler.compileValue(call.getOperand(1));
    if (!left.type().isVarchar() && !right.type().isVarchar()) {
      throw new SchemaException(call.getSource() + " needs a VARCHAR on one side");
    }
    return apply(
        Kind.CONCATENATE, convertToText(left, source.get()), convertToText(right, source.get()));
  }

  private TypedExpression compileConcat() {
    TypedExpression result = TypedExpression.ofString("");
    for (Expression operand : call.operands()) {
      TypedExpression value = compiler.compileValue(operand);
      if (compiler.padding.findType(value.formula()).isChar()) {
        throw new SchemaException(
            "concat of a CHAR(n), whose padding it would keep, is not supported; use ||");
      }
      List<TypedExpression> alternatives =
          List.of(convertToText(value, source.get()), TypedExpression.ofString(""));
      result = apply(Kind.CONCATENATE, result, Logic.coalesce(alternatives, source.get()));
    }
    return result;
  }

  private TypedExpression compileBin() {
    Expression stride = call.getOperand(0);
    Interval interval =
        Literals.readInterval(
            ExpressionCompiler.isInterval(stride) ? ((Call) stride).getOperand(0) : stride);
    TypedExpression time = compiler.compileTime(call.getOperand(1));
    TypedExpression origin = Literals.adaptString(compiler.compileValue(call.getOperand(2)), time);
    if (interval.monthCount() != 0
        || interval.micros() <= 0
        || time.type().kind() == ColumnType.Kind.DATE
        || !(origin.formula() instanceof Formula.Constant(ColumnType type, Long originValue))
        || !type.isTemporal()) {
      throw new SchemaException(
          call.getSource()
              + " needs a positive interval without months, a timestamp, and a literal origin");
    }
    boolean isDate = type.kind() == ColumnType.Kind.DATE;
    if (type.kind() == ColumnType.Kind.TIMESTAMPTZ && !time.type().equals(type)) {
      throw new SchemaException("the origin of " + call.getSource() + " must not have a time zone");
    }
    return TimeBuckets.bin(
        time, interval.micros(), isDate ? originValue * TimeText.MICROS_PER_DAY : originValue);
  }

  private TypedExpression compileTrimmedCharacters() {
    return TypedExpression.ofString(
        call.operands().size() > 1 ? Literals.readString(call.getOperand(1)) : " ");
  }

  private TypedExpression compileText(int operandIndex) {
    return compiler.compileText(call.getOperand(operandIndex));
  }

  private TypedExpression compileInteger(int operandIndex) {
    return compiler.compileAs(call.getOperand(operandIndex), TypeRules::fitsInteger, "an INTEGER");
  }

  private TypedExpression apply(Kind kind, TypedExpression... operands) {
    return StringFunctions.call(kind, List.of(operands), source.get());
  }
}
