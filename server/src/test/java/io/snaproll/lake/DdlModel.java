package io.snaproll.lake;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.snaproll.schema.Grant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Draws DDL, and applies it as PostgreSQL would, at once and to the newest definitions. Each
 * definition has a number, which is in the name of its last column.
 */
final class DdlModel {
  static final String SCHEMA =
      """
      CREATE TABLE orders (id INT PRIMARY KEY, v INT NOT NULL, seller_id INT NOT NULL,
        region INT NOT NULL, sku INT NOT NULL, a SMALLINT NOT NULL, b SMALLINT NOT NULL, c SMALLINT)
        WITH (version_column = 'v');
      CREATE TABLE products (sku INT PRIMARY KEY, v INT NOT NULL, cost INT)
        WITH (version_column = 'v');
      CREATE TABLE listings (listing_id INT PRIMARY KEY, v INT NOT NULL, seller_id INT NOT NULL)
        WITH (version_column = 'v');
      CREATE TABLE payments (payment_id INT PRIMARY KEY, v INT NOT NULL, id INT NOT NULL)
        WITH (version_column = 'v');
      """;

  private static final List<String> NAMES = List.of("p", "q", "r", "s", "t", "u");
  private static final List<String> COLUMNS = List.of("a", "b", "c");

  /** Views that join by the key of orders share its arrangement, whatever their filters. */
  private static final List<String> JOINS =
      List.of(
          " o JOIN payments USING (id)",
          " o JOIN payments USING (id)",
          " o JOIN products USING (sku)");

  /**
   * @param lineageNumber that of the definition that created the view
   * @param columns those of orders that the text names
   */
  record Definition(
      int number,
      int lineageNumber,
      @Nullable Integer parentLineageNumber,
      Set<String> columns,
      boolean hasOrderRows) {}

  final Map<Integer, Definition> definitionsByNumber = new HashMap<>();
  final Map<String, Definition> newestByName = new TreeMap<>();

  /** The widest grant that each definition may have, at any snapshot. */
  final Map<Integer, Grant> limitsByNumber = new HashMap<>();

  /** The definitions that have their names. */
  final Set<Integer> namedNumbers = new HashSet<>();

  private final Random random;

  DdlModel(Random random) {
    this.random = random;
  }

  DdlModel copy() {
    DdlModel copy = new DdlModel(random);
    copy.definitionsByNumber.putAll(definitionsByNumber);
    copy.newestByName.putAll(newestByName);
    copy.limitsByNumber.putAll(limitsByNumber);
    copy.namedNumbers.addAll(namedNumbers);
    return copy;
  }

  /** Returns the views of which an ancestor has failed, which PostgreSQL has no rule for. */
  List<String> listOrphanNames() {
    return List.copyOf(Maps.filterValues(newestByName, this::isOrphan).keySet());
  }

  private boolean isOrphan(Definition definition) {
    Integer parentLineageNumber = definition.parentLineageNumber;
    return parentLineageNumber != null
        && newestByName.values().stream()
            .filter(parent -> parent.lineageNumber == parentLineageNumber)
            .allMatch(this::isOrphan);
  }

  String drawStatement() {
    String name = drawElement(NAMES);
    int choice = random.nextInt(100);
    if (choice < 25 || !newestByName.containsKey(name)) {
      return defineView(name);
    } else if (choice < 43) {
      List<String> actions = new ArrayList<>();
      do {
        actions.add(
            "ALTER %s %s"
                .formatted(
                    drawElement(COLUMNS),
                    drawElement(List.of("TYPE INT", "TYPE BIGINT", "DROP NOT NULL"))));
      } while (random.nextInt(4) > 0);
      return "ALTER TABLE orders " + String.join(", ", actions);
    } else if (choice < 55) {
      return "REFRESH MATERIALIZED VIEW " + name;
    } else if (choice < 69) {
      Grant grant = random.nextBoolean() ? Grant.ALL_ROWS : Grant.OWN_ROWS;
      setGrant(name, grant);
      String option =
          drawElement(
              List.of(
                  "",
                  " SHARING products",
                  " WITH ROWS BY region",
                  " WITH ROWS BY region SHARING products"));
      return "GRANT SELECT ON %s TO seller%s"
          .formatted(name, grant == Grant.ALL_ROWS ? " WITH ALL ROWS" : option);
    } else if (choice < 77) {
      setGrant(name, Grant.NONE);
      return "REVOKE SELECT ON " + name + " FROM seller";
    } else if (choice < 83) {
      dropView(requireNonNull(newestByName.get(name)));
      return "DROP VIEW " + name + " CASCADE";
    } else if (choice < 87) {
      String column = drawElement(COLUMNS);
      List.copyOf(newestByName.values()).stream()
          .filter(definition -> definition.columns.contains(column))
          .forEach(this::dropView);
      return "ALTER TABLE orders DROP %1$s CASCADE, ADD %1$s SMALLINT".formatted(column);
    } else if (choice < 90) {
      String newName = drawElement(NAMES);
      newestByName.put(newName, requireNonNull(newestByName.remove(name)));
      return "ALTER VIEW %s RENAME TO %s".formatted(name, newName);
    }
    return drawElement(
        List.of(
            "ALTER TABLE orders ADD CHECK (v > 0)",
            "ALTER TABLE products ADD seller_id INT",
            "ALTER TABLE products ADD region INT",
            "ALTER TABLE products ADD listing_id INT",
            "ALTER TABLE products DROP IF EXISTS seller_id, DROP IF EXISTS region, DROP IF EXISTS"
                + " listing_id",
            "CREATE TABLE offers (sku INT PRIMARY KEY, v INT NOT NULL, seller_id INT)"
                + " WITH (version_column = 'v')",
            "DROP TABLE IF EXISTS offers"));
  }

  private String defineView(String name) {
    int number = definitionsByNumber.size();
    String parentName =
        newestByName.isEmpty() ? name : drawElement(List.copyOf(newestByName.keySet()));
    Definition parent = parentName.equals(name) ? null : newestByName.get(parentName);
    String value = drawElement(COLUMNS);
    String filter = drawElement(COLUMNS);
    String sums =
        "SELECT o.seller_id, o.region, SUM(%s) AS total, COUNT(*) AS n%d FROM %s GROUP BY 1, 2";
    String join = drawElement(JOINS);
    Set<String> columns = Sets.newHashSet(value, filter);
    boolean hasOrderRows = false;
    String query;
    if (parent == null || random.nextInt(4) == 0) {
      parent = null;
      int shape = random.nextInt(6);
      hasOrderRows = shape < 2;
      query =
          hasOrderRows
              ? "SELECT id, seller_id, region, sku, %s AS total, %s AS extra, %d AS n%3$d FROM orders"
                  .formatted(value, filter, number)
              : sums.formatted(
                  value,
                  number,
                  "orders%s WHERE %s > 0".formatted(shape == 2 ? " o" : join, filter));
    } else {
      columns = Set.of();
      query =
          parent.hasOrderRows
              ? sums.formatted("total", number, parentName + join)
              : random.nextInt(4) == 0
                  ? "SELECT *, total + 1 AS n%d FROM %s".formatted(number, parentName)
                  : sums.formatted("total", number, parentName + " o");
    }
    Definition previous = newestByName.get(name);
    Definition definition =
        new Definition(
            number,
            previous == null ? number : previous.lineageNumber,
            parent == null ? null : parent.lineageNumber,
            columns,
            hasOrderRows);
    definitionsByNumber.put(number, definition);
    newestByName.put(name, definition);
    limitsByNumber.put(number, previous == null ? Grant.NONE : getWidestLimit(previous));
    return "CREATE OR REPLACE VIEW %s AS %s".formatted(name, query);
  }

  private Grant getWidestLimit(Definition newest) {
    return limitsByNumber.getOrDefault(newest.number, Grant.NONE);
  }

  private void setGrant(String name, Grant grant) {
    Definition newest = requireNonNull(newestByName.get(name));
    for (Definition definition : definitionsByNumber.values()) {
      boolean isPresent = definition.equals(newest) || namedNumbers.contains(definition.number);
      if (definition.lineageNumber == newest.lineageNumber
          && (isPresent || getWidestLimit(definition).includes(grant))) {
        limitsByNumber.put(definition.number, grant);
      }
    }
  }

  private void dropView(Definition dropped) {
    if (newestByName.values().remove(dropped)) {
      List.copyOf(newestByName.values()).stream()
          .filter(child -> Integer.valueOf(dropped.lineageNumber).equals(child.parentLineageNumber))
          .forEach(this::dropView);
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
