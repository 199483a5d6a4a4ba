package io.snaproll.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.count_distinct;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.max;
import static org.apache.spark.sql.functions.min;
import static org.apache.spark.sql.functions.raise_error;
import static org.apache.spark.sql.functions.shiftright;
import static org.apache.spark.sql.functions.sum;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.functions.when;
import static org.apache.spark.sql.types.DataTypes.BinaryType;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.SortKey;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.Table;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.expressions.Window;
import org.apache.spark.sql.expressions.WindowSpec;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Translates a {@link Relation} to Spark SQL, with values in {@link FormulaTranslator}'s
 * representation. Each dataset has only the columns that are read, named by their indexes. A sum or
 * an average is <em>wide</em>, an unscaled decimal of 38 digits, until an expression reads it.
 * Immutable.
 */
final class RelationTranslator {
  /**
   * A value is summed as three limbs, each in 64 bits, which is exact for 2^41 rows in a group.
   * Spark's wide decimals would allocate for each row.
   */
  private static final int LIMB_BITS = 22;

  private static final long LIMB_BASE = 1L << LIMB_BITS;
  private static final DataType WIDE_TYPE = DataTypes.createDecimalType(38, 0);

  /** Reads some columns of a table's live rows. */
  interface RowReader {
    JavaRDD<Row> readLiveRows(Table table, List<Integer> columnIndexes);
  }

  private final SparkSession session;
  private final RowReader reader;
  private final Broadcast<Map<String, ZonePeriods>> zones;

  RelationTranslator(
      SparkSession session, RowReader reader, Broadcast<Map<String, ZonePeriods>> zones) {
    this.session = session;
    this.reader = reader;
    this.zones = zones;
  }

  Dataset<Row> translateRelation(Relation relation) {
    return translateRows(relation, listIndexes(relation.columns().size()));
  }

  private Dataset<Row> translateRows(Relation relation, Collection<Integer> indexes) {
    return switch (relation) {
      case Relation.TableRows rows -> readTable(rows.table(), indexes);
      case Relation.Select select -> translateSelect(select, indexes);
      case Relation.Join join -> translateJoin(join, indexes);
      case Relation.Group group -> translateGroup(group, indexes);
      case Relation.Rank rank -> translateRank(rank, indexes);
      case Relation.Union union ->
          union.inputs().stream()
              .map(input -> translateRows(input, indexes))
              .map(rows -> selectColumns(rows, indexes, RelationTranslator::getColumn))
              .reduce(Dataset::union)
              .orElseThrow();
    };
  }

  private Dataset<Row> readTable(Table table, Collection<Integer> indexes) {
    StructType schema = new StructType();
    for (int index : indexes) {
      boolean isText = table.columns().get(index).type().isVarchar();
      schema = schema.add(Term.nameColumn(index), isText ? BinaryType : LongType);
    }
    return selectColumns(
        session.createDataFrame(reader.readLiveRows(table, List.copyOf(indexes)), schema),
        indexes,
        i -> getColumn(i).cast(toSparkType(table.columns().get(i).type())));
  }

  /** Spark turns the equalities of a filter above inner joins into their keys. */
  private Dataset<Row> translateSelect(Relation.Select select, Collection<Integer> indexes) {
    Stream<Term> terms =
        Stream.concat(Stream.of(select.filter()), indexes.stream().map(select.values()::get));
    Dataset<Row> input = translateRows(select.input(), listReadIndexes(terms));
    return selectColumns(
        input.where(translateTerm(select.filter(), input.schema())),
        indexes,
        i -> translateTerm(select.values().get(i), input.schema()));
  }

  private Dataset<Row> translateJoin(Relation.Join join, Collection<Integer> indexes) {
    SortedSet<Integer> readIndexes = listReadIndexes(Stream.of(join.condition()));
    readIndexes.addAll(indexes);
    int leftCount = join.left().columns().size();
    SortedSet<Integer> rightIndexes = readIndexes.tailSet(leftCount);
    Dataset<Row> left = translateRows(join.left(), readIndexes.headSet(leftCount));
    Dataset<Row> right =
        selectColumns(
            translateRows(join.right(), rightIndexes.stream().map(i -> i - leftCount).toList()),
            rightIndexes,
            i -> getColumn(i - leftCount));
    Column condition = translateTerm(join.condition(), left.crossJoin(right).schema());
    // A projection between inner joins would keep Spark from ordering them by their keys.
    return left.join(right, condition, join.type().name());
  }

  private Dataset<Row> translateGroup(Relation.Group group, Collection<Integer> indexes) {
    int keyCount = group.keys().size();
    List<Term> terms = new ArrayList<>(group.keys());
    group.aggregates().forEach(aggregate -> terms.add(aggregate.argument()));
    SortedSet<Integer> termIndexes = new TreeSet<>(indexes);
    termIndexes.addAll(listIndexes(keyCount));
    Dataset<Row> input =
        translateRows(group.input(), listReadIndexes(termIndexes.stream().map(terms::get)));
    Dataset<Row> values =
        selectColumns(input, termIndexes, i -> translateTerm(terms.get(i), input.schema()));
    Column[] aggregates =
        termIndexes.tailSet(keyCount).stream()
            .map(
                i ->
                    translateAggregate(
                            group.aggregates().get(i - keyCount),
                            getColumn(i),
                            isWide(values.schema(), i))
                        .as(Term.nameColumn(i)))
            .toArray(Column[]::new);
    Column[] keys =
        IntStream.range(0, keyCount).mapToObj(RelationTranslator::getColumn).toArray(Column[]::new);
    // The API needs an aggregate, and the optimizer removes an unread one.
    return selectColumns(
        values.groupBy(keys).agg(count(lit(1)), aggregates),
        indexes,
        RelationTranslator::getColumn);
  }

  /** Spark requires an order, so the first is a constant. */
  private Dataset<Row> translateRank(Relation.Rank rank, Collection<Integer> indexes) {
    int inputCount = rank.input().columns().size();
    SortedSet<Integer> readIndexes =
        listReadIndexes(
            Stream.concat(rank.partition().stream(), rank.order().stream().map(SortKey::term)));
    readIndexes.addAll(indexes);
    Dataset<Row> input = translateRows(rank.input(), readIndexes.headSet(inputCount));
    WindowSpec window =
        Window.partitionBy(
                rank.partition().stream()
                    .map(term -> translateTerm(term, input.schema()))
                    .toArray(Column[]::new))
            .orderBy(
                Stream.concat(
                        Stream.of(lit(true)),
                        rank.order().stream().map(key -> translateSortKey(key, input.schema())))
                    .toArray(Column[]::new));
    Column function =
        switch (rank.function()) {
          case ROW_NUMBER -> functions.row_number();
          case RANK -> functions.rank();
          case DENSE_RANK -> functions.dense_rank();
        };
    return selectColumns(
        input, indexes, i -> i < inputCount ? getColumn(i) : function.over(window).cast(LongType));
  }

  private Column translateSortKey(SortKey key, StructType input) {
    Column value = translateTerm(key.term(), input);
    if (key.order().descends()) {
      return key.order().nullsFirst() ? value.desc_nulls_first() : value.desc_nulls_last();
    }
    return key.order().nullsFirst() ? value.asc_nulls_first() : value.asc_nulls_last();
  }

  private static Column translateAggregate(Aggregate aggregate, Column value, boolean isWide) {
    return switch (aggregate.function()) {
      case COUNT -> count(value);
      case COUNT_DISTINCT -> count_distinct(value);
      case MIN -> min(value);
      case MAX -> max(value);
      case SUM -> sumExactly(value, isWide);
      case AVG -> {
        UDF2<@Nullable BigDecimal, Long, @Nullable BigDecimal> divide =
            (sum, count) ->
                sum == null
                    ? null
                    : sum.movePointRight(6)
                        .divide(BigDecimal.valueOf(count), 0, RoundingMode.HALF_UP);
        yield udf(divide, WIDE_TYPE).apply(sumExactly(value, isWide), count(value));
      }
    };
  }

  private static Column sumExactly(Column value, boolean isWide) {
    return isWide
        ? sum(value)
        : sum(shiftright(value, 2 * LIMB_BITS))
            .cast("decimal(19,0)")
            .multiply(LIMB_BASE)
            .plus(sum(shiftright(value, LIMB_BITS).bitwiseAND(LIMB_BASE - 1)))
            .multiply(LIMB_BASE)
            .plus(sum(value.bitwiseAND(LIMB_BASE - 1)));
  }

  private Column translateTerm(Term term, StructType input) {
    if (term.formula() instanceof Formula.ColumnValue column) {
      return col(column.name());
    }
    return new FormulaTranslator(column -> readOperand(input, column.parseIndex()), zones)
        .toColumn(term.formula())
        .cast(toSparkType(term.field().type()));
  }

  private static Column readOperand(StructType input, int columnIndex) {
    Column value = getColumn(columnIndex);
    return isWide(input, columnIndex)
        ? when(
                value.lt(Long.MIN_VALUE).or(value.gt(Long.MAX_VALUE)),
                raise_error(lit("overflow: an expression reads an aggregate beyond 64 bits")))
            .otherwise(value.cast(LongType))
        : value;
  }

  private SortedSet<Integer> listReadIndexes(Stream<Term> terms) {
    SortedSet<Integer> indexes = new TreeSet<>();
    FormulaTranslator recorder =
        new FormulaTranslator(
            column -> {
              indexes.add(column.parseIndex());
              return col(column.name());
            },
            zones);
    terms.forEach(term -> recorder.toColumn(term.formula()));
    return indexes;
  }

  private static Dataset<Row> selectColumns(
      Dataset<Row> rows, Collection<Integer> indexes, IntFunction<Column> values) {
    return rows.select(
        indexes.stream().map(i -> values.apply(i).as(Term.nameColumn(i))).toArray(Column[]::new));
  }

  private static boolean isWide(StructType schema, int columnIndex) {
    return schema.apply(Term.nameColumn(columnIndex)).dataType() instanceof DecimalType;
  }

  private static Column getColumn(int columnIndex) {
    return col(Term.nameColumn(columnIndex));
  }

  private static List<Integer> listIndexes(int columnCount) {
    return IntStream.range(0, columnCount).boxed().toList();
  }

  private static DataType toSparkType(ColumnType type) {
    return switch (type.kind()) {
      case VARCHAR -> StringType;
      case BOOLEAN -> BooleanType;
      default -> LongType;
    };
  }
}
