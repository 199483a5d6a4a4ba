package io.snaproll.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.snaproll.schema.Schema;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The views of one schema that a caller sees, and the tables that it may write. Immutable. */
final class Catalog {
  static final String VIEW_SCHEMA = "public";

  private final Schema schema;
  private final List<View> views;
  private final boolean listsTables;
  private final Map<String, ViewRelation> relationsByName = new HashMap<>();
  private final Supplier<List<String>> engineSql =
      Suppliers.memoize(() -> formatEngineSql(Set.of()));

  Catalog(Schema schema, List<View> views) {
    this(schema, views, false);
  }

  Catalog(Schema schema, List<View> views, boolean listsTables) {
    this.listsTables = listsTables;
    this.schema = schema;
    this.views = views;
    views.forEach(
        view -> relationsByName.put(Ascii.toLowerCase(view.name()), new ViewRelation(view)));
  }

  Schema schema() {
    return schema;
  }

  List<View> views() {
    return views;
  }

  /** Names match in any case, as they do in the schema. */
  @Nullable ViewRelation findRelation(String name) {
    return relationsByName.get(Ascii.toLowerCase(name));
  }

  ViewRelation getRelation(String name) {
    ViewRelation relation = findRelation(name);
    if (relation == null && listsTables && schema.findTable(name).isPresent()) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "table %s can be read only as current rows, which need its options time_column and sort_columns and the permission to query; the views are %s"
              .formatted(name, views));
    }
    if (relation == null) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "view %s does not exist; the views are %s".formatted(ValueText.quote(name), views));
    }
    return relation;
  }

  /** Returns the scripts that replace an engine's views with these, spelled for {@code query}. */
  List<String> getEngineSql(String query) {
    Set<String> foldedNames = new NameFolding(query, this).getFoldedColumnNames();
    return foldedNames.isEmpty() ? engineSql.get() : formatEngineSql(foldedNames);
  }

  /** Each view has its own script, because an engine frees its memory only at the end of one. */
  private List<String> formatEngineSql(Set<String> foldedNames) {
    List<String> scripts = new ArrayList<>();
    scripts.add(
        "SET allow_system_table_mods = on; DROP SCHEMA IF EXISTS pg_shards CASCADE; CREATE"
            + " SCHEMA pg_shards;");
    scripts.add(TableStubs.DROP_SQL);
    for (View view : views) {
      ViewRelation relation = getRelation(view.name());
      List<String> names =
          relation.columns().stream()
              .map(ResultColumn::name)
              .map(name -> foldedNames.contains(name) ? Ascii.toLowerCase(name) : name)
              .toList();
      List<Integer> order = view.getDeclaredColumns().selectOrder();
      StringBuilder sql = new StringBuilder();
      sql.append(
          """
          CREATE FOREIGN TABLE pg_shards."%1$s" (%2$s) SERVER shards OPTIONS (filename '%3$s');
          CREATE VIEW public."%1$s" (%4$s) AS SELECT %5$s FROM pg_shards."%1$s";
          """
              .formatted(
                  view.name(),
                  // Unlike a view, a table has system columns, such as xmin.
                  IntStream.range(0, relation.columns().size())
                      .mapToObj(i -> "c" + i + " " + relation.getTypeName(i))
                      .collect(joining(", ")),
                  PostgresEngine.formatViewPath(view),
                  order.stream().map(i -> '"' + names.get(i) + '"').collect(joining(", ")),
                  order.stream().map(i -> "c" + i).collect(joining(", "))));
      for (int i = 0; i < relation.columns().size(); i++) {
        String role =
            i == view.unitDimensionIndex()
                ? "unit"
                : i < view.dimensions().size() ? "dimension" : "measure";
        // Only the catalog gets the length of a CHAR(n), since the table would pad its values.
        sql.append(
            """
            COMMENT ON COLUMN public."%1$s"."%2$s" IS '%3$s';
            UPDATE pg_attribute SET attnotnull = %4$s, atttypmod = %5$d WHERE attrelid = 'public."%1$s"'::regclass AND attname = '%2$s';
            """
                .formatted(
                    view.name(),
                    names.get(i),
                    role,
                    !relation.isNullable(i),
                    relation.columns().get(i).field().typeModifier()));
      }
      scripts.add(sql.toString());
    }
    scripts.add("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC");
    if (listsTables) {
      scripts.addAll(
          TableStubs.formatScripts(
              schema.namedTables().stream()
                  .filter(table -> findRelation(table.name()) == null)
                  .toList()));
    }
    return scripts;
  }
}
