package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * How a view is maintained, unless it only sums the rows of one table. The node that accepts the
 * DDL plans it, and the log stores the result, so no other node and no later release repeats the
 * planner's choices. The type and field names are part of the lake format. Immutable.
 *
 * <p>The views of one schema change may have equal arrangements with one id. Such an arrangement is
 * stored once, and its flows run once, for as long as any view has it.
 *
 * <p>An expression names a column by its index in the rows of its {@link Source}. Ingestion refuses
 * a row on which a flow from a {@link Scan} overflows. Any other expression <em>fails</em> if it
 * overflows or reads an <em>error value</em>, and the row's retraction undoes the effect:
 *
 * <ul>
 *   <li>an addend adds 1 to the error count of its entry, and nothing else; so does the filter of a
 *       flow into the {@link Output}, if the dimensions do not fail;
 *   <li>a column of a plain arrangement that is no key or sort field is stored as an error value;
 *   <li>anything else, and too much text, is an error of every view that has the flow.
 * </ul>
 *
 * @param arrangements each before those that read it
 */
public record ViewPlan(int version, List<Arrangement> arrangements, Output output) {
  /** That of the plans of DDL versions up to 3. */
  public static final int RELEASE_4_VERSION = 1;

  /** From feature level 5. It differs only in how it counts pairs; see {@link Budgets}. */
  public static final int CURRENT_VERSION = 2;

  /**
   * A column of a flow's target. Every flow gives a value of this scale, or NULL.
   *
   * @param bucketWidth the least distance between two values; 1 unless a timestamp is truncated
   */
  public record Field(
      String name, ColumnType type, boolean nullable, TextType textType, long bucketWidth) {}

  /**
   * For each row of {@code source} that passes {@code filter}, adds the row's weight times (1,
   * {@code addends}) to the accumulators of the target's entry {@code columns}. An addend is a
   * number, a date, a time or a boolean, and NULL adds 0. The error count follows as the last
   * accumulator. Several flows into one target are a UNION ALL, and have equally many addends.
   */
  public record Flow(Source source, Scalar filter, List<Scalar> columns, List<Scalar> addends) {}

  /**
   * Rows that are partitioned by the first {@code keyColumnCount} fields, possibly none, and
   * ordered by the others, which for text is not by value. NULL is a value like any other, and
   * sorts last.
   *
   * <p>A plain arrangement is a weighted multiset, without addends or measures. In a grouped one,
   * each distinct entry has accumulators of 128 bits, and is one row of weight 1 while accumulator
   * 0 is not 0. That row has the fields and then the measures, each of which is an error value if
   * it exceeds 64 bits or the entry's error count is not 0.
   *
   * @param id positive, and never reused in a lake
   * @param stage above that of every arrangement that its flows read; a scan has stage 0
   * @param sortOrders for the first fields after the key of a plain arrangement. These <em>sort
   *     fields</em> order the rows by value, also if they are text. No expression may read them.
   */
  public record Arrangement(
      int id,
      int stage,
      int keyColumnCount,
      List<SortOrder> sortOrders,
      List<Field> fields,
      boolean isGrouped,
      List<Measure> measures,
      List<Flow> flows,
      Distribution distribution) {}

  /**
   * Which buckets store a row. The <em>range</em> of a key is the bucket that its hash selects and
   * the next ones, {@link #RANGE_LENGTH} in all or as many as exist. Only a join of a {@link
   * #SPREAD} and a {@link #REPLICATED} arrangement reads either, and it pads no replicated row.
   */
  public enum Distribution {
    /** The first of the range. */
    BY_KEY,
    /** The one of the range that the hash of the other fields selects. */
    SPREAD,
    /** All of the range. */
    REPLICATED;

    /** Bounds the copies of a table that is larger than the planner assumed. */
    public static final int RANGE_LENGTH = 8;
  }

  /** The direction of a sort field. */
  public record SortOrder(boolean descends, boolean nullsFirst) {}

  /**
   * The cells of the shards. {@link View} explains the indexes.
   *
   * @param dimensions the declared ones, and then the hidden ones
   * @param hasDuplicates whether a cell stands for as many equal rows as accumulator 0 counts,
   *     instead of one; there is then no measure
   * @param isolatingDimensions those of which no two values share a row of any table
   */
  public record Output(
      List<Field> dimensions,
      int declaredDimensionCount,
      List<Measure> measures,
      List<Flow> flows,
      int shardDimensionIndex,
      int unitDimensionIndex,
      int rangeDimensionIndex,
      boolean hasDuplicates,
      List<String> isolatingDimensions) {}

  /** A relation whose changes are weighted rows. Equal sources are one operator. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "operator")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Scan.class, name = "scan"),
    @JsonSubTypes.Type(value = Read.class, name = "read"),
    @JsonSubTypes.Type(value = Join.class, name = "join"),
    @JsonSubTypes.Type(value = Extreme.class, name = "extreme"),
    @JsonSubTypes.Type(value = Lag.class, name = "lag"),
    @JsonSubTypes.Type(value = Rank.class, name = "rank"),
  })
  public sealed interface Source {}

  /** The current rows of a table. A column's index in its table never changes. */
  public record Scan(int tableId) implements Source {}

  /** The rows of a grouped arrangement. */
  public record Read(int arrangementId) implements Source {}

  /** Which rows without a match a join keeps, with NULL in the other side's columns. */
  public enum JoinType {
    INNER,
    LEFT,
    FULL
  }

  /**
   * The join of two different arrangements of one stage on their keys, which have equal types. A
   * key with a NULL matches nothing. A row has the left columns, and then the right ones.
   *
   * @param condition the rest of ON, over such a row
   * @param id differs from that of every other join of the schema change
   */
  public record Join(
      JoinType type, int leftId, int rightId, Scalar condition, int id, Budgets budgets)
      implements Source {}

  /**
   * Bounds the pairs of rows that a join tries in one bucket and snapshot. In version 1, the joins
   * of two arrangements share {@code maxPairCount}, and all their pairs count with their weights.
   * From version 2 it applies to each join, and to the work that cannot be left to a later
   * snapshot; and a restatement counts a long pair as several.
   *
   * @param restatedPairCount positive; of those for a changed key that has few rows on its side and
   *     many on the other. Later snapshots try the rest, and the views refuse reads until then.
   * @param maxPairCount 0 unless both sides may have several rows of a key. Beyond it the join
   *     stops, and its views have a permanent error.
   * @param sumsGroups whether many rows may join a group, whose changes are therefore summed until
   *     the end of a snapshot
   */
  public record Budgets(long restatedPairCount, long maxPairCount, boolean sumsGroups) {
    /** About 2 s of one core. */
    public static final long DEFAULT_RESTATED_PAIR_COUNT = 1 << 22;

    static final long DEFAULT_MAX_PAIR_COUNT = 1 << 25;
  }

  /**
   * For each key, its least or greatest row with weight 1, or one with an error value. The
   * arrangement is plain, and has one field outside the key, which is neither text nor NULL.
   */
  public record Extreme(int arrangementId, boolean isGreatest) implements Source {}

  /**
   * Each distinct row with weight 1, and with one more column: the last field of its key's previous
   * distinct row, or NULL. The arrangement is plain, and has one field outside the key.
   */
  public record Lag(int arrangementId) implements Source {}

  /** SQL's functions of these names. */
  public enum RankFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
  }

  /**
   * The rows of a plain arrangement whose rank in their key, by the sort fields, is at most {@code
   * maxRank}, with that rank as one more column.
   *
   * @param maxRowCount a key with more such rows gives only the first ones, and is an error of
   *     every view that has the operator, or of the shard value to which {@link RankLineage}
   *     confines it
   */
  public record Rank(int arrangementId, RankFunction function, long maxRank, long maxRowCount)
      implements Source {
    public static final long DEFAULT_MAX_ROW_COUNT = 10_000;
  }
}
