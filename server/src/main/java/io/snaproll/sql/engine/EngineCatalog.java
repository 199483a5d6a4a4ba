package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views, operators and functions that a {@link QueryTree} names by OID. Immutable. */
public final class EngineCatalog {
  private final Map<Integer, View> viewsByOid = new HashMap<>();
  private final Map<Integer, String> operatorNamesByOid = new HashMap<>();
  private final Map<Integer, String> immutableFunctionNamesByOid = new HashMap<>();
  private final Map<Integer, String> stableFunctionNamesByOid = new HashMap<>();
  private final Map<Integer, String> volatileFunctionNamesByOid = new HashMap<>();

  private EngineCatalog() {}

  /** {@code viewsByName} throws for a table. */
  public static EngineCatalog read(
      EngineConnection connection,
      QueryTree statement,
      Function<String, View> viewsByName,
      WorkLimits limits)
      throws IOException {
    List<QueryTree> calls =
        Stream.of("OPEXPR", "SCALARARRAYOPEXPR", "FUNCEXPR", "AGGREF", "WINDOWFUNC")
            .flatMap(tag -> statement.findAll(tag).stream())
            .toList();
    String sql =
        """
        SELECT 'view', oid::int, relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND oid = ANY('{%s}')
        UNION ALL SELECT 'operator', oid::int, oprname FROM pg_operator WHERE oid = ANY('{%s}')
        UNION ALL SELECT provolatile::text, oid::int, proname FROM pg_proc WHERE oid = ANY('{%s}')\
        """
            .formatted(
                formatOids(statement.findAll("RANGETBLENTRY"), "relid"),
                formatOids(calls, "opno"),
                formatOids(calls, "opfuncid", "funcid", "aggfnoid", "winfnoid"));
    EngineCatalog catalog = new EngineCatalog();
    for (List<@Nullable String> row :
        connection.queryText(new EngineConnection.Binding(sql, List.of(), List.of()), limits)) {
      int oid = Integer.parseInt(requireNonNull(row.get(1)));
      String name = requireNonNull(row.get(2));
      switch (requireNonNull(row.getFirst())) {
        case "view" -> catalog.viewsByOid.put(oid, viewsByName.apply(name));
        case "operator" -> catalog.operatorNamesByOid.put(oid, name);
        case "i" -> catalog.immutableFunctionNamesByOid.put(oid, name);
        case "s" -> catalog.stableFunctionNamesByOid.put(oid, name);
        case "v" -> catalog.volatileFunctionNamesByOid.put(oid, name);
        default -> {}
      }
    }
    return catalog;
  }

  private static String formatOids(List<QueryTree> calls, String... fields) {
    return Stream.of(fields)
        .flatMap(field -> calls.stream().map(call -> call.getInt(field)))
        .filter(oid -> oid > 0)
        .distinct()
        .map(Object::toString)
        .collect(joining(","));
  }

  /** Returns the view that a range table entry reads, or null. */
  public @Nullable View findView(QueryTree relation) {
    return viewsByOid.get(relation.getInt("relid"));
  }

  /** Returns the empty string if {@code node} applies no operator. */
  public String getOperatorName(QueryTree node) {
    return operatorNamesByOid.getOrDefault(node.getInt("opno"), "");
  }

  /** Returns null unless the function of a call or an operator depends only on its arguments. */
  @Nullable String findImmutableFunctionName(QueryTree call) {
    return immutableFunctionNamesByOid.get(call.getInt(call.has("funcid") ? "funcid" : "opfuncid"));
  }

  /** Returns the empty string for a call of a volatile function. */
  public String getFunctionName(QueryTree call) {
    int oid = call.getInt("funcid");
    return immutableFunctionNamesByOid.getOrDefault(
        oid, stableFunctionNamesByOid.getOrDefault(oid, ""));
  }

  /** Returns the name of an aggregate or a window function, or else the empty string. */
  public String getAggregateName(QueryTree call) {
    return immutableFunctionNamesByOid.getOrDefault(
        call.getInt(call.is("AGGREF") ? "aggfnoid" : "winfnoid"), "");
  }

  /** Returns whether two evaluations of {@code node} over the same rows may differ. */
  boolean isVolatile(QueryTree node) {
    return !volatileFunctionNamesByOid.isEmpty()
        && node.findAll("FUNCEXPR").stream()
            .anyMatch(call -> volatileFunctionNamesByOid.containsKey(call.getInt("funcid")));
  }
}
