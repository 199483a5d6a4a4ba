package io.snaproll.query.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.snaproll.access.RowFilter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.PointQuery;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueryParserTest {
  private static final String VIEW = "daily";
  private static final QueryParser PARSER =
      new RollupFixture(RollupFixture.SALES_DDL + ";GRANT SELECT ON daily TO seller", 1).parser;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          color=red | color=red | dimensions are seller_id,day,currency
          net_cents.gte=1 | net_cents.gte=1 | not a dimension
          day.near=2027-01-01 | day.near=2027-01-01 | unknown operator
          seller_id=abc | seller_id=abc | expected a number
          seller_id=1,,2 | seller_id=1,,2 | expected a number
          seller_id | seller_id= | expected a number
          seller_id=1.5 | seller_id=1.5 | fraction
          day.gte=2027-02-30 | day.gte=2027-02-30 | does not exist
          day.is_null=maybe | day.is_null=maybe | true or false
          currency=%zz | %zz | percent-encoded
          group_by=day | group_by=day | filter currency to one value
          group_by=&currency=USD&currency=EUR | group_by= | different units
          group_by=currency,currency | group_by=currency,currency | repeated
          group_by=currency,net_cents | group_by=currency,net_cents | not a dimension
          group_by=currency&order_by=day | order_by=day | neither in group_by
          order_by=day,-day | order_by=day,-day | repeated
          limit=-1 | limit=-1 | not negative
          limit=1&limit=2 | limit=2 | repeated
          min_snapshot=x | min_snapshot=x | expected a number
          snapshot=99999999999999999999 | snapshot=99999999999999999999 | out of range
          snapshot=1&tag=a | tag=a | snapshot=1
          tag= | tag= | name of a tag
          max_staleness_ms=-5 | max_staleness_ms=-5 | not negative
          format=xml | format=xml | json or csv
          """)
  void errorNamesTheParameterAndTheValue(String parameters, String named, String reason) {
    RequestException error =
        catchThrowableOfType(RequestException.class, () -> PARSER.parse("daily?" + parameters));
    assertThat(error.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(error.detail()).contains(named, reason);
  }

  @Test
  void unknownViewIsNotFound() {
    RequestException error =
        catchThrowableOfType(RequestException.class, () -> PARSER.parse("weekly?limit=1"));
    assertThat(error.code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(error.detail()).contains("weekly", "daily");
  }

  @Test
  void readOptionsAreNotInTheCacheKey() {
    Query query =
        PARSER.parse("daily?min_snapshot=7&seller_id=1&tag=a%20b&max_staleness_ms=9&format=csv");
    assertThat(query.options())
        .isEqualTo(
            new ReadOptions(7, OptionalLong.empty(), Optional.of("a b"), OptionalLong.of(9), true));
    assertThat(query.cacheKey())
        .isEqualTo(PARSER.parse("daily?seller_id=1&snapshot=3").cacheKey())
        .isEqualTo(PARSER.parse("daily?&snapshot=3&&seller_id=1&").cacheKey())
        .isNotEqualTo(PARSER.parse("daily?seller_id=2").cacheKey());
  }

  @Test
  void onlyAnEqualityNarrowsTheShards() {
    assertThat(PARSER.parse("daily?seller_id=42,42").shardIds(64).cardinality()).isEqualTo(1);
    assertThat(PARSER.parse("daily?seller_id.gt=42").shardIds(64).cardinality()).isEqualTo(64);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller_id=1&day.gte=2027-01-01&day.lte=2027-01-30 | false
          seller_id=1,2,3,4,5,6,7,8,9,10&day.gte=2027-01-01&day.lte=2027-01-30 | false
          seller_id=1&day.gte=2026-01-01&day.lte=2027-01-01&group_by=currency | false
          currency=USD&day.gte=2027-01-01&day.lte=2027-03-31&group_by=day | true
          seller_id=1&day=2027-01-01&format=csv | true
          seller_id=1 | true
          currency=USD&day=2027-01-01&group_by=seller_id&limit=10 | true
          """)
  void scanIsWhatTheTextDoesNotBound(String parameters, boolean expected) {
    assertThat(PARSER.parse("daily?" + parameters).isScan()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | day.gte=2027-01-01&day.lte=2027-03-31&group_by=day,currency | false
          4 | group_by=day,currency | true
          200 | day.gte=2027-01-01&day.lte=2027-03-31&group_by=day,currency | true
          200 | currency=C1&day.gte=2027-01-01&day.lte=2027-03-31&group_by=day | false
          4 | seller_id=0&day.gte=2027-01-01&day.lte=2027-01-30 | false
          4 | seller_id=0&day.gte=1970-01-01 | false
          4 | seller_id=0 | false
          1000 | seller_id=0 | true
          150 | seller_id=0,1&day.gte=2027-01-01&day.lte=2027-01-30 | true
          150 | seller_id=0&currency=C1&day.gte=2027-01-01&day.lte=2027-01-30 | false
          150 | seller_id=1&day.gte=2027-01-01&day.lte=2027-01-30 | false
          2000 | seller_id=0&currency=C1&day=2027-01-01 | true
          """)
  void localScanDependsOnTheSeriesCount(int currencyCount, String parameters, boolean expected) {
    RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 4);
    for (int i = 0; i < currencyCount; i++) {
      fixture.addRow(0, 0, "C" + i, 1);
    }
    long id = fixture.commitSnapshot();
    fixture.combineTotals();
    Query query = fixture.parser.parse("daily?" + parameters);
    assertThat(PointQuery.plan(query, fixture.getShardSet(), id) == null).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller_id=42 | '' | ?seller_id=42
          seller_id=42 | ?group_by=currency&min_snapshot=1 | &seller_id=42
          seller_id=42 | ?seller_id.gte=0&seller_id.is_null=false | &seller_id=42
          seller_id=42 | ?seller%5Fid=042&seller_id=42,42 | ''
          seller_id=42,43 | ?seller_id=43 | ''
          seller_id=42,43 | ? | &seller_id=42%2C43
          currency=a&b +% | ?group_by= | &currency=a%26b+%2B%25
          """)
  void writesARowFilterIntoTheTextAndTheCacheKey(String filter, String parameters, String suffix) {
    Query query = PARSER.parse(VIEW + parameters, RowFilter.parse(filter));
    Query unrestricted = PARSER.parse(VIEW + parameters + suffix);

    assertThat(query.text()).isEqualTo(unrestricted.text());
    assertThat(query.cacheKey()).isEqualTo(unrestricted.cacheKey());
    assertThat(query.filters()).usingRecursiveComparison().isEqualTo(unrestricted.filters());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller_id=42 | seller_id=43
          seller_id=42 | seller_id=42,43
          seller_id=42 | seller_id=42&seller%5Fid=43
          seller_id=42 | seller_id=43&seller_id.lte=42
          seller_id=42 | seller_id.is_null=true
          seller_id=abc | group_by=currency
          tenant_id=42 | seller_id=42
          net_cents=42 | seller_id=42
          seller_id.gte=42 | seller_id=42
          """)
  void forbidsAQueryOutsideTheRowFilter(String filter, String parameters) {
    assertThatThrownBy(() -> PARSER.parse(VIEW + "?" + parameters, RowFilter.parse(filter)))
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.FORBIDDEN))
        .hasMessageContaining(filter);
  }
}
