package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.Schema;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT whose values are the constants of a tile, and so need no engine. Immutable.
 *
 * @param rows a term is null for DEFAULT
 */
record InsertPlan(EventTarget target, List<List<@Nullable Term>> rows, String query) {

  /**
   * Returns null if the engine must evaluate the rows. Adds the types that it infers to {@code
   * types}.
   */
  static @Nullable InsertPlan tryCreate(
      Statement.Insert insert, Schema schema, List<ParameterType> types) {
    if (insert.rows().isEmpty()) {
      var _ = EventTarget.resolve(insert.name(), schema);
      return null;
    }
    EventTarget target =
        EventTarget.resolve(insert.name(), schema, insert.rows().getFirst().size());
    assignParameterTypes(insert, schema, types);
    ExpressionCompiler compiler = new ExpressionCompiler(List.of(), types, false);
    List<List<@Nullable Term>> rows = new ArrayList<>();
    try {
      for (List<Expression> values : insert.rows()) {
        Planner.requireTile(values.size() == target.columns().size());
        List<@Nullable Term> row = new ArrayList<>();
        values.forEach(value -> row.add(compileValue(value, compiler)));
        rows.add(row);
      }
    } catch (SqlException e) {
      return null;
    }
    return new InsertPlan(target, rows, insert.query());
  }

  /** Gives each parameter without a type that is a whole value the type of its column. */
  static void assignParameterTypes(
      Statement.Insert insert, Schema schema, List<ParameterType> types) {
    EventTarget target = EventTarget.resolve(insert.name(), schema);
    for (List<Expression> values : insert.rows()) {
      for (int i = 0; i < Math.min(values.size(), target.columns().size()); i++) {
        if (values.get(i) instanceof Expression.Parameter(int index)) {
          while (types.size() <= index) {
            types.add(ParameterType.UNKNOWN);
          }
          if (types.get(index).type() == SqlType.UNKNOWN) {
            types.set(index, new ParameterType(target.getType(i), false));
          }
        }
      }
    }
  }

  private static @Nullable Term compileValue(Expression value, ExpressionCompiler compiler) {
    if (value.equals(new Expression.Name(null, "default"))) {
      return null;
    }
    Planner.requireTile(!value.contains(node -> node.isCallOf(Operator.SNAPSHOT_ID)));
    if (value instanceof Expression.Call cast
        && cast.operator() == Operator.CAST
        && cast.getOperand(1).equals(new Expression.TypeName("varchar", List.of(), false))) {
      return compiler.compileValue(cast.getOperand(0)).castTo(SqlType.TEXT);
    }
    Term term = compiler.compileValue(value);
    Planner.requireTile(term.type() != SqlType.INTERVAL);
    return term;
  }

  /** Reads the parameters that Bind has left as text, or throws the reason why it cannot. */
  static List<@Nullable Object> decodeParameters(
      List<ParameterType> types, List<@Nullable Object> values, SessionZone zone) {
    List<@Nullable Object> decoded = new ArrayList<>(values);
    for (int i = 0; i < decoded.size(); i++) {
      if (decoded.get(i) instanceof EncodedValue(ByteBuffer bytes, boolean isBinary)) {
        if (isBinary) {
          throw SqlState.INVALID_PARAMETER_VALUE.createError(
              "parameter $%d is outside the range of type %s"
                  .formatted(i + 1, types.get(i).type()));
        }
        decoded.set(i, types.get(i).parseValue(UTF_8.decode(bytes.duplicate()).toString(), zone));
      }
      if (types.get(i).isChar()) {
        decoded.set(i, Values.trimPadding(decoded.get(i)));
      }
    }
    return decoded;
  }

  void encodeRows(Frame frame, EventEncoder encoder) {
    for (List<@Nullable Term> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        Term term = row.get(column);
        if (term != null) {
          encoder.addValue(column, term.type(), term.evaluate(frame));
        }
      }
      encoder.endRow();
    }
  }

  @Override
  public String toString() {
    return query;
  }
}
