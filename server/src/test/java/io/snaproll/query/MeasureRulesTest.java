package io.snaproll.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.Slice;
import io.snaproll.rollup.SliceSet;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusals of {@link RuleViews}; {@code QueryModelTest} checks their answers at random. */
final class MeasureRulesTest {
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  /** All sellers share the one shard. */
  private final RollupFixture fixture = new RollupFixture(RuleViews.compileSchema(), 1);

  private final RuleViews views = new RuleViews(fixture);
  private final SliceSet slices = new SliceSet(6_000_000, _ -> {});
  private long snapshotId;

  MeasureRulesTest() {
    slices.restartFeed(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          v1?group_by=day => labels is a distinct count, and a value may occur under several values of seller; group by seller, or filter to one value, or read the other measures with measures=n,min_amount
          v1?group_by=seller&day=1970-01-01,1970-01-03&measures=labels => group by day, or filter to one value, or to one range with day.gte and day.lte
          v0?group_by=unit&measures=squared_count => squared_count is computed for each group of the view, and has no value over several values of seller and day
          v0?group_by=seller,day&measures=n,max_amount => it would add values of different units
          v0?group_by=seller,day&measures=mean => it would add values of different units
          v1?measures=n&order_by=labels => 'labels' is neither in group_by=seller,day nor one of the measures n
          v1?measures=day => 'day' is not a measure of v1; its measures are labels,n,min_amount
          v1?measures=n,n => n is repeated
          v1?group_by=&measures= => the result has no column
          v1?group_by=previous => 'previous' is not a dimension of v1; its dimensions are seller,day
          v1?previous.is_null=true => 'previous' is not a dimension of v1
          v2?constant=0 => 'constant' is not a dimension of v2
          """)
  void refusesAQueryWithItsReasonAndRemedy(String text, String expectedDetail) {
    assertRefusal(() -> fixture.parser.parse(text), ErrorCode.INVALID_REQUEST, expectedDetail);
  }

  @Test
  void countsAValueOnceInARangeOfDays() {
    commitRows(
        createRow(1, 0, "a", 1),
        createRow(1, 1, "a", 2),
        createRow(1, 1, "b", 2),
        createRow(1, 3, "a", 4));

    assertThat(readRows("v1?group_by=day&seller=1&measures=labels"))
        .isEqualTo("[[\"1970-01-01\",1],[\"1970-01-02\",2],[\"1970-01-04\",1]]");
    assertThat(readRows("v1?group_by=seller")).isEqualTo("[[1,2,4,1]]");
    assertThat(readRows("v1?group_by=seller&day.gt=1970-01-02")).isEqualTo("[[1,1,1,4]]");
    assertThat(readRows("v0?group_by=&measures=n,last_at"))
        .isEqualTo("[[4,\"1970-01-04T00:00:00Z\"]]");
    assertThat(readRows("v0?group_by=unit&measures=mean")).isEqualTo("[[\"USD\",2.250000]]");
  }

  @Test
  void viewWithoutGroupByHasOneRowWhenItIsEmpty() {
    assertThat(readRows("v2?measures=n,labels,total,mean,last_at"))
        .isEqualTo("[[0,0,null,null,null]]");
    assertThat(readRows("v2?limit=0")).isEqualTo("[]");
  }

  @Test
  void cellErrorRefusesOnlyTheReadsThatCoverItUntilItIsRetracted() {
    Object[] large = createRow(1, 0, "a", 900);
    long failedId =
        commitRows(
            large, createRow(2, 0, "a", 1), createRow(2, 1, "a", RuleViews.CELL_ERROR_AMOUNT));

    assertThat(readRows("v0?seller=1&group_by=unit&measures=total")).isEqualTo("[[\"USD\",900]]");
    assertThat(readRows("v0?day.lt=1970-01-02&group_by=unit&measures=total"))
        .isEqualTo("[[\"USD\",901]]");
    String ranking = "v0?unit=USD&group_by=seller&measures=total&order_by=-total&limit=1";
    assertRefusal(
        () -> readRows(ranking),
        ErrorCode.VIEW_OVERFLOW,
        "view=v0 has no exact value at snapshot=1: a measure overflowed in a row of the group"
            + " (seller=2, day=1970-01-02, unit='USD')");
    assertThat(fixture.getShardSet().tryRankCheaply(fixture.parser.parse(ranking), failedId))
        .isNull();

    commitRows(large);
    assertThat(readRows(ranking)).isEqualTo("[[1,900]]");
    assertRefusal(() -> fixture.readRows(ranking, failedId), ErrorCode.VIEW_OVERFLOW, "snapshot=1");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        RuleViews.CELL_ERROR_AMOUNT,
        RuleViews.VIEW_OVERFLOW_AMOUNT,
        RuleViews.JOIN_BUDGET_AMOUNT
      })
  void noSliceHasACellOfAViewThatAnErrorConcerns(long amount) {
    View view = fixture.schema.views().getFirst();
    List<Slice.Key> keys =
        List.of(
            new Slice.Key(view.id(), DimensionValue.ofNumber(1)),
            new Slice.Key(view.id(), DimensionValue.ofNumber(2)),
            new Slice.Key(view.id(), null));
    for (Slice.Key key : keys) {
      slices.addBasePart(
          slices.createSlice(fixture.schema, view, key), encodeBase(view, key), true);
    }
    slices.activateSlices();

    commitRows(createRow(2, 0, "a", amount));

    assertThat(slices.listSlices())
        .map(Slice::getKey)
        .isEqualTo(amount == RuleViews.CELL_ERROR_AMOUNT ? keys.subList(0, 1) : List.of());
    assertThat(encodeBase(view, keys.get(1))).isNull();
    assertThat(encodeBase(view, keys.get(2))).isNull();
    commitRows();
    assertThat(encodeBase(view, keys.get(2))).isEmpty();
  }

  @Test
  void totalsWithoutAnIdOrThePreviousTimeEqualTheirSlice() {
    View view = fixture.schema.findView("v5").orElseThrow();
    Slice.Key key = new Slice.Key(view.id(), null);
    commitRows(createRow(1, 0, "a", 1));
    slices.addBasePart(slices.createSlice(fixture.schema, view, key), encodeBase(view, key), true);
    slices.activateSlices();
    Object[] withFee = createRow(2, 1, "a", 1);
    withFee[5] = 150L;
    commitRows(createRow(1, 0, "a", 1), createRow(1, 1, "a", 1), withFee);

    Query query =
        fixture.parser.parse(
            "v5?group_by=hour&measures=mean_fee&hour.gte=1970-01-01T00:00:00Z&hour.lt=1970-01-03T00:00:00Z");
    ShardSet remote = new ShardSet(new Shard[1], null, slices.getIndex());
    OrderedRows rows = PointQuery.plan(query, remote, snapshotId).execute(null);
    assertThat(RollupFixture.formatJson(QueryResult.ofRows(query, rows)))
        .endsWith("[[\"1970-01-01T00:00:00Z\",null],[\"1970-01-02T00:00:00Z\",1.50000000]]");
    assertThat(fixture.parser.parse("v5?group_by=seller&measures=mean_fee").readsTotals())
        .isFalse();
  }

  private byte[] encodeBase(View view, Slice.Key key) {
    return Slice.encodeBase(List.of(fixture.shards), view, key, snapshotId, 1 << 20);
  }

  private static Object[] createRow(long seller, long day, String label, long amount) {
    return new Object[] {seller, day * MICROS_PER_DAY, "USD", label, amount, null};
  }

  /** Replaces all rows, and returns the snapshot id. */
  private long commitRows(Object[]... rows) {
    List<byte[]> changes = List.of(views.computeChanges(Arrays.asList(rows)));
    Shard.apply(fixture.shards, ++snapshotId, changes);
    slices.addChunks(snapshotId, changes, true);
    return snapshotId;
  }

  private String readRows(String text) {
    return fixture.readRows(text, snapshotId);
  }

  private static void assertRefusal(ThrowingCallable read, ErrorCode code, String expectedDetail) {
    assertThatThrownBy(read)
        .hasMessageContaining(expectedDetail)
        .isInstanceOfSatisfying(RequestException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
