package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Lexer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes schemas from plans that no planner wrote. Their views have no SQL and no relation. */
public final class HandwrittenPlans {
  private HandwrittenPlans() {}

  /** The view of {@code plans[i]} has the id i, and the name {@code v<i>}. */
  public static SchemaDefinition createDefinition(String tableDdl, ViewPlan... plans) {
    String tableNames =
        SchemaDefinition.capture(tableDdl).compile().tables().stream()
            .map(Table::name)
            .collect(Collectors.joining(", "));
    StringBuilder ddl = new StringBuilder(tableDdl);
    Map<Integer, ViewPlan> plansById = new HashMap<>();
    for (int i = 0; i < plans.length; i++) {
      ddl.append("\nCREATE MATERIALIZED VIEW v%d AS SELECT * FROM %s;".formatted(i, tableNames));
      plansById.put(i, plans[i]);
    }
    return new SchemaDefinition(
        ddl.toString(), Map.of(), SchemaDefinition.CURRENT_DDL_VERSION, null, plansById);
  }

  public static Schema compileSchema(String tableDdl, ViewPlan... plans) {
    return createDefinition(tableDdl, plans).compile();
  }

  /** In {@code sql}, the column at index i of the source is {@code c<i>}. */
  public static Scalar parseScalar(String sql) {
    Expression root = new DdlReader(Lexer.split(sql).getFirst()).expressions.parseExpression();
    return new Scalar(
        root.replace(
            node ->
                node instanceof Expression.Name(String _, String name) && name != null
                    ? new Expression.Slot(Integer.parseInt(name.substring(1)))
                    : null));
  }

  public static List<Scalar> parseScalars(String... sql) {
    return Arrays.stream(sql).map(HandwrittenPlans::parseScalar).toList();
  }

  /** Returns a nullable field. */
  public static ViewPlan.Field createField(String name, ColumnType type) {
    return new ViewPlan.Field(name, type, true, TextType.TEXT, 1);
  }
}
