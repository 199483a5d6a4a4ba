package io.snaproll.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.snaproll.schema.Schema;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The relations of one schema for a caller: its visible views, and four that describe them. Tables
 * are not among them, since they cannot be queried. Immutable.
 */
final class Catalog {
  static final String DATABASE = "snaproll";
  static final String VIEW_SCHEMA = "public";

  /** PostgreSQL's first identifier for a user's object. */
  private static final long FIRST_OID = 16_384;

  private final Schema schema;
  private final List<View> views;
  private final Map<String, Relation> relationsByName = new HashMap<>();

  Catalog(Schema schema, List<View> views) {
    this.schema = schema;
    this.views = views;
    List<@Nullable Object[]> tables = new ArrayList<>();
    List<@Nullable Object[]> columns = new ArrayList<>();
    List<@Nullable Object[]> relations = new ArrayList<>();
    List<@Nullable Object[]> attributes = new ArrayList<>();
    for (View view : views) {
      ViewRelation relation = new ViewRelation(view);
      relationsByName.put(VIEW_SCHEMA + "." + Ascii.toLowerCase(view.name()), relation);
      long oid = FIRST_OID + view.id();
      tables.add(createRow(DATABASE, VIEW_SCHEMA, view.name(), "VIEW"));
      relations.add(createRow(oid, VIEW_SCHEMA, view.name(), "v"));
      for (int i = 0; i < relation.columns().size(); i++) {
        String name = relation.columns().get(i).name();
        SqlType type = relation.columns().get(i).type();
        boolean nullable = relation.isNullable(i);
        columns.add(
            createRow(
                DATABASE,
                VIEW_SCHEMA,
                view.name(),
                name,
                i + 1L,
                null,
                nullable ? "YES" : "NO",
                type.toString(),
                describeRole(view, i)));
        attributes.add(
            createRow(
                oid,
                VIEW_SCHEMA,
                view.name(),
                name,
                i + 1L,
                !nullable,
                (long) type.oid(),
                (long) type.binaryLength(),
                type.toString(),
                describeRole(view, i)));
      }
    }
    addRelation(
        "information_schema.tables", "table_catalog table_schema table_name table_type", tables);
    addRelation(
        "information_schema.columns",
        "table_catalog table_schema table_name column_name ordinal_position:int column_default"
            + " is_nullable data_type column_role",
        columns);
    // The joins of pg_catalog that ClientQueries reads.
    addRelation("snaproll.relations", "oid:int nspname relname relkind", relations);
    addRelation(
        "snaproll.attributes",
        "attrelid:int nspname relname attname attnum:int attnotnull:bool atttypid:int attlen:int"
            + " type_name description",
        attributes);
  }

  Schema schema() {
    return schema;
  }

  /** Names match in any case, as they do in the schema. */
  Relation getRelation(Statement.Source source) {
    String name = source.schema() + "." + source.name();
    Relation relation = relationsByName.get(Ascii.toLowerCase(name));
    if (relation == null) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "view %s does not exist; the views are %s".formatted(ValueText.quote(name), views));
    }
    return relation;
  }

  private static String describeRole(View view, int column) {
    return column == view.unitDimensionIndex()
        ? "unit"
        : column < view.dimensions().size() ? "dimension" : "measure";
  }

  /** Each word of {@code definition} is NAME:TYPE, or the name of a TEXT column. */
  private void addRelation(String name, String definition, List<@Nullable Object[]> rows) {
    List<ResultColumn> columns = new ArrayList<>();
    for (String word : Splitter.on(' ').split(definition)) {
      List<String> parts = Splitter.on(':').splitToList(word + ":text");
      columns.add(new ResultColumn(parts.get(0), requireNonNull(SqlType.findByName(parts.get(1)))));
    }
    relationsByName.put(name, new Relation.Constant(columns, RowSet.of(rows)));
  }

  private static @Nullable Object[] createRow(@Nullable Object... values) {
    return Arrays.stream(values)
        .map(value -> value instanceof String text ? Values.ofText(text) : value)
        .toArray();
  }
}
