package io.snaproll.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.shiftright;
import static org.apache.spark.sql.functions.sum;
import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import com.google.common.collect.TreeMultimap;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewFormula;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;

/** The joins, filter, grouping and sums of one view in Spark SQL. Immutable. */
final class ViewQuery {
  /**
   * A value is summed as three limbs, each in 64 bits, which is exact for 2^41 rows in a group.
   * Spark's wide decimals would allocate for each row.
   */
  private static final int LIMB_BITS = 22;

  private static final long LIMB_BASE = 1L << LIMB_BITS;

  /** Reads some columns of a table's live rows. */
  interface RowReader {
    JavaRDD<Row> readLiveRows(Table table, List<Integer> columnIndexes);
  }

  private final ViewFormula formula;
  private final TreeMultimap<Integer, Integer> columnIndexesByInput = TreeMultimap.create();
  private final Column filter;
  private final List<Column> values = new ArrayList<>();
  private final List<Column> dimensions = new ArrayList<>();
  private final List<Column> measures = new ArrayList<>();

  ViewQuery(View view, Broadcast<Map<String, ZonePeriods>> zones) {
    formula = view.formula();
    var translator = new FormulaTranslator(this::resolveColumn, zones);
    filter = translator.toColumn(view.formula().filter()).cast(BooleanType);
    for (Formula dimension : view.formula().dimensions()) {
      dimensions.add(addValue(translator, dimension));
    }
    for (ViewFormula.Aggregate aggregate : view.formula().aggregates()) {
      Column argument = addValue(translator, aggregate.argument());
      measures.add(
          (aggregate.isCount() ? count(argument) : sumExactly(argument)).as("m" + measures.size()));
    }
  }

  /**
   * Returns the dimensions and then the measures, in {@link FormulaTranslator}'s representation.
   */
  Dataset<Row> aggregateRows(SparkSession session, RowReader reader) {
    // Spark turns the filter's equalities into the keys of the joins.
    return IntStream.range(0, formula.inputs().size())
        .mapToObj(inputIndex -> readInput(session, reader, inputIndex))
        .reduce(Dataset::crossJoin)
        .orElseThrow()
        .where(filter)
        .select(values.toArray(Column[]::new))
        .groupBy(dimensions.toArray(Column[]::new))
        .agg(measures.getFirst(), measures.stream().skip(1).toArray(Column[]::new));
  }

  private Dataset<Row> readInput(SparkSession session, RowReader reader, int inputIndex) {
    Table table = formula.inputs().get(inputIndex).table();
    List<Integer> columnIndexes = List.copyOf(columnIndexesByInput.get(inputIndex));
    StructType schema = new StructType();
    for (int index : columnIndexes) {
      boolean isText = table.columns().get(index).type().isVarchar();
      schema = schema.add(formatColumnName(inputIndex, index), isText ? BinaryType : LongType);
    }
    return session.createDataFrame(reader.readLiveRows(table, columnIndexes), schema);
  }

  private Column resolveColumn(Formula.ColumnValue column) {
    for (int inputIndex = 0; ; inputIndex++) {
      ViewFormula.Input input = formula.inputs().get(inputIndex);
      String prefix = formula.hasJoin() ? ViewFormula.qualifyName(input.qualifier(), "") : "";
      if (column.name().startsWith(prefix)) {
        int index = input.table().findColumnIndex(column.name().substring(prefix.length()));
        columnIndexesByInput.put(inputIndex, index);
        return col(formatColumnName(inputIndex, index)).cast(toSparkType(column.type()));
      }
    }
  }

  private static String formatColumnName(int inputIndex, int columnIndex) {
    return "t" + inputIndex + "c" + columnIndex;
  }

  private Column addValue(FormulaTranslator translator, Formula value) {
    String name = "v" + values.size();
    values.add(translator.toColumn(value).cast(toSparkType(value.type())).as(name));
    return col(name);
  }

  private static DataType toSparkType(ColumnType type) {
    return switch (type.kind()) {
      case VARCHAR -> StringType;
      case BOOLEAN -> BooleanType;
      default -> LongType;
    };
  }

  private static Column sumExactly(Column value) {
    return sum(shiftright(value, 2 * LIMB_BITS))
        .cast("decimal(19,0)")
        .multiply(LIMB_BASE)
        .plus(sum(shiftright(value, LIMB_BITS).bitwiseAND(LIMB_BASE - 1)))
        .multiply(LIMB_BASE)
        .plus(sum(value.bitwiseAND(LIMB_BASE - 1)));
  }
}
