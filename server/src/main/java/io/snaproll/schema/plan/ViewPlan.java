package io.snaproll.schema.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a view over several tables is maintained. The node that accepts the DDL plans it, and the log
 * stores the result, so no other node and no later release repeats the planner's choices. The type
 * and field names are part of the lake format. Immutable.
 *
 * <p>An expression names a column by its index in the rows of its {@link Source}. Only one over a
 * {@link Scan} can overflow, so ingestion can refuse every row that would.
 *
 * @param outputs the dimensions and aggregates, in SELECT order
 * @param unitDimensionIndex -1 if there is none
 * @param isolatingDimensions those of which no two values share a row of any table
 */
public record ViewPlan(
    int version,
    Join source,
    Scalar filter,
    List<Output> outputs,
    int shardDimensionIndex,
    int unitDimensionIndex,
    List<String> isolatingDimensions) {
  public static final int CURRENT_VERSION = 1;

  public record Output(String name, Scalar value) {}

  /** A relation whose changes are weighted rows. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Scan.class, name = "scan"),
    @JsonSubTypes.Type(value = Join.class, name = "join"),
  })
  public sealed interface Source {
    /** Returns the number of exchanges between the key buckets and this relation's rows. */
    int computeStage();

    /** Returns the ids of all arrangements below this relation. */
    Stream<Integer> streamArrangementIds();
  }

  /** The current rows of a table. A column's index in its table never changes. */
  public record Scan(int tableId) implements Source {
    @Override
    public int computeStage() {
      return 0;
    }

    @Override
    public Stream<Integer> streamArrangementIds() {
      return Stream.empty();
    }
  }

  /**
   * The inner join of two inputs on their first {@code keyColumnCount} columns, none of which may
   * be NULL. A row has the columns of {@code left}, and then those of {@code right}.
   */
  public record Join(int keyColumnCount, Input left, Input right) implements Source {
    @Override
    public int computeStage() {
      return 1 + Math.max(left.source().computeStage(), right.source().computeStage());
    }

    @Override
    public Stream<Integer> streamArrangementIds() {
      return Stream.of(left, right)
          .flatMap(
              input ->
                  Stream.concat(
                      Stream.of(input.arrangementId()), input.source().streamArrangementIds()));
    }
  }

  /**
   * The {@code columns} of the rows of {@code source} that pass {@code filter}.
   *
   * @param arrangementId identifies their stored copy; positive, and never reused in a lake
   */
  public record Input(int arrangementId, Source source, Scalar filter, List<Scalar> columns) {}
}
