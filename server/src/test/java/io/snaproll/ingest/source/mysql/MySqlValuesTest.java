package io.snaproll.ingest.source.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.source.SourceStoppedException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is the same in the stream and in a copy, and is what the server shows. */
final class MySqlValuesTest extends SharedServerTest {
  /** Columns that the lake lacks shift the indexes of the optional metadata. */
  private static final String IGNORED_COLUMNS =
      "a YEAR DEFAULT 2000, b VECTOR(2), c GEOMETRY, d BIT(9) DEFAULT 3, e DOUBLE UNSIGNED DEFAULT"
          + " 1, f JSON, g TINYTEXT CHARSET ujis, h ENUM('x') CHARSET utf16 DEFAULT 'x', i TIME(3)"
          + " DEFAULT 1, j INT AS (id + 1), k CHAR(200) DEFAULT 'k' INVISIBLE, l SET('s') DEFAULT"
          + " 's', INDEX ((id * 2)), INDEX ((CAST(f AS UNSIGNED ARRAY)))";

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '^',
      textBlock =
          """
          TINYINT ~ SMALLINT ~ -128 ~ -128
          TINYINT UNSIGNED ~ SMALLINT ~ 255 ~ 255
          MEDIUMINT ~ INTEGER ~ -8388608 ~ -8388608
          INT UNSIGNED ~ BIGINT ~ 4294967295 ~ 4294967295
          INT(8) ZEROFILL ~ VARCHAR ~ 42 ~ 42
          BIGINT ~ BIGINT ~ -9223372036854775807 ~ -9223372036854775807
          BIGINT UNSIGNED ~ VARCHAR ~ 18446744073709551615 ~ 18446744073709551615
          TINYINT(1) ~ BOOLEAN ~ 1 ~ true
          BIT(1) ~ BOOLEAN ~ 0 ~ false
          BIT(64) ~ VARCHAR ~ 18446744073709551614 ~ 18446744073709551614
          YEAR ~ INTEGER ~ 2155 ~ 2155
          YEAR ~ VARCHAR ~ 0 ~ 0
          DECIMAL(19,4) ~ DECIMAL(12,2) ~ -1234567890.12 ~ -1234567890.12
          DECIMAL(8,2) ZEROFILL ~ VARCHAR ~ 1.5 ~ 1.50
          FLOAT ~ VARCHAR ~ 1234.5677 ~ 1234.5677
          DOUBLE(8,2) ~ DECIMAL(8,2) ~ 19.99 ~ 19.99
          DOUBLE ~ VARCHAR ~ 1e20 ~ 100000000000000000000
          DATE ~ DATE ~ '1000-02-28' ~ 1000-02-28
          DATE ~ VARCHAR ~ '0000-00-00' ~ 0000-00-00
          DATETIME ~ TIMESTAMPTZ ~ '2027-03-14 02:30' ~ 2027-03-14T02:30:00Z
          DATETIME(6) ~ TIMESTAMPTZ ~ '9999-12-31 23:59:59.999999' ~ 9999-12-31T23:59:59.999999Z
          TIMESTAMP(3) ~ TIMESTAMPTZ ~ '2027-01-05 10:00:00.125+02:00' ~ 2027-01-05T08:00:00.125Z
          TIMESTAMP(1) ~ VARCHAR ~ 0 ~ 0000-00-00 00:00:00.0
          ENUM('new','payé') CHARSET latin1 ~ VARCHAR ~ 'payé' ~ payé
          ENUM('a') CHARSET binary ~ VARCHAR ~ 'a' ~ a
          ENUM('a') ~ VARCHAR ~ 'unlisted' ~ ^^
          SET('','a','é') CHARSET utf16 ~ VARCHAR ~ 7 ~ a,é
          CHAR(255) ~ VARCHAR ~ ' 😀  ' ~ ^ 😀^
          CHAR(5) CHARSET utf32 ~ VARCHAR ~ '😀 ' ~ 😀
          VARCHAR(300) ~ VARCHAR ~ 'a  ' ~ ^a  ^
          LONGTEXT CHARSET latin1 ~ VARCHAR ~ '€ÿ' ~ €ÿ
          VARCHAR(5) CHARSET sjis ~ VARCHAR ~ 'ｱ表a' ~ ｱ表a
          BINARY(16) ~ VARCHAR ~ X'0123456789ABCDEF0123456789AB0000' ~ 01234567-89ab-cdef-0123-456789ab0000
          BINARY(3) ~ VARCHAR ~ X'20' ~ 200000
          BLOB ~ VARCHAR ~ X'FF00' ~ FF00
          JSON ~ VARCHAR ~ '{"bb":[1,2.0],"a":null}' ~ {"a": null, "bb": [1, 2.0]}
          """)
  void convertsValue(String sourceType, String lakeType, String literal, String expected)
      throws Exception {
    Follower follower = followColumn(sourceType, lakeType);
    insertValues(List.of(literal, "NULL"));
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("0|" + expected, "1|");
    server.executeSql("UPDATE t SET id = id + 5, f = '[1]'; DELETE FROM t WHERE id = 6");
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("5|" + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '^',
      textBlock =
          """
          DATE ~ DATE ~ '0000-00-00' ~ 0000-00-00
          DATE ~ DATE ~ '2027-02-31' ~ 2027-02-31
          DATETIME ~ TIMESTAMPTZ ~ '2027-00-05' ~ 2027-00-05
          DATETIME ~ TIMESTAMPTZ ~ '0000-01-05' ~ 0000-01-05
          TIMESTAMP ~ TIMESTAMPTZ ~ 0 ~ 0000-00-00
          BIGINT UNSIGNED ~ BIGINT ~ 18446744073709551615 ~ 18446744073709551615
          TINYINT(1) ~ BOOLEAN ~ 2 ~ expected 0 or 1
          DECIMAL(8,3) ~ DECIMAL(8,2) ~ 1.005 ~ 1.005
          VARCHAR(3) CHARSET cp1250 ~ VARCHAR ~ X'81' ~ character set cp1250
          """)
  void refusesValue(String sourceType, String lakeType, String literal, String expected)
      throws Exception {
    Follower follower = followColumn(sourceType, lakeType);
    insertValues(List.of(literal));
    follower.assertStreamStops(expected);
    assertThatThrownBy(follower::copyTable)
        .isInstanceOf(SourceStoppedException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "9,9", "10,1", "18,9", "19,4", "30,30", "65,30", "65,0"})
  void printsDecimalsLikeServer(int precision, int scale) throws Exception {
    assertTextEqualsServer(
        "DECIMAL(%d,%d)".formatted(precision, scale),
        () -> {
          BigInteger digits = new BigInteger(random.nextInt(precision * 3 + 1), random);
          return (random.nextBoolean() ? "-" : "") + new BigDecimal(digits, scale).toPlainString();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void printsTimesLikeServer(int digitCount) throws Exception {
    assertTextEqualsServer(
        "TIME(%d)".formatted(digitCount),
        () -> "SEC_TO_TIME(%.6f)".formatted(random.nextGaussian() * (1 << random.nextInt(20))));
    for (String type : List.of("DATETIME", "TIMESTAMP")) {
      clearDatabase();
      assertTextEqualsServer(
          "%s(%d)".formatted(type, digitCount),
          () -> "FROM_UNIXTIME(%.6f)".formatted(random.nextDouble(1, Integer.MAX_VALUE)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latin1", "latin2", "cp1251", "greek", "gbk", "big5", "euckr", "cp932", "utf16le", "utf32"
      })
  void decodesTextLikeServer(String characterSet) throws Exception {
    assertTextEqualsServer(
        "VARCHAR(99) CHARSET " + characterSet,
        () -> {
          StringBuilder text = new StringBuilder("\uFEFF".repeat(random.nextInt(3)));
          for (int base : List.of(0x80, 0x380, 0x2000, 0x3040, 0x4E00, 0xAC00)) {
            random.ints(8, base, base + 0x140).forEach(text::appendCodePoint);
          }
          return MySqlConnection.quoteText(text.toString());
        });
  }

  @Test
  void printsJsonLikeServer() throws Exception {
    Follower follower = assertTextEqualsServer("JSON", () -> createJson(3));
    // An update in place leaves gaps in the document, and a large one has wider offsets.
    server.executeSql(
        """
        UPDATE t SET v = JSON_SET(v, '$[0]', 'x') WHERE JSON_TYPE(v) = 'ARRAY';
        UPDATE t SET v = JSON_REMOVE(v, '$[1]');
        UPDATE t SET v = CONCAT('{"a":[', REPEAT('1.5,', 7000), '70000],"b":-70000}') WHERE id = 0\
        """);
    assertThat(follower.assertStreamEqualsCopy())
        .isEqualTo(server.queryRows("SELECT id, v FROM shop.t"));
  }

  @Test
  void followsKeysThatTheCollationConsidersEqual() throws Exception {
    server.executeSql(
        """
        CREATE TABLE t (k VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY, v INT);
        INSERT INTO t VALUES ('a', 1), ('e', 2), ('s', 3)\
        """);
    Follower follower =
        new Follower(server, "t", "k VARCHAR NOT NULL PRIMARY KEY, v INTEGER").copyTable();
    server.executeSql(
        """
        UPDATE t SET k = 'A' WHERE k = 'a';
        REPLACE INTO t VALUES ('é ', 4);
        INSERT INTO t VALUES ('S ', 0) ON DUPLICATE KEY UPDATE v = 5\
        """);
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("A|1", "s|5", "é |4");
  }

  private String createJson(int depth) {
    return switch (random.nextInt(depth > 0 ? 14 : 10)) {
      case 0 -> "CAST(%d AS JSON)".formatted(random.nextLong() >> random.nextInt(64));
      case 1 ->
          "CAST(CAST(%s AS UNSIGNED) AS JSON)"
              .formatted(Long.toUnsignedString(random.nextLong() >>> random.nextInt(64)));
      case 2 ->
          "CAST('%s' AS JSON)"
              .formatted(random.nextGaussian() * Math.pow(10, random.nextInt(-20, 22)));
      case 3 -> "CAST('%de%d' AS JSON)".formatted(random.nextInt(-20, 20), random.nextInt(-20, 25));
      case 4 ->
          "CAST(%s AS JSON)"
              .formatted(
                  pickOne("TRUE", "FALSE", "'null'", "'-0.0'", "5e-324", "1.7976931348623157e308"));
      case 5 -> "CAST(%.4f AS JSON)".formatted(random.nextGaussian() * 3);
      case 6 ->
          "CAST(%s AS JSON)"
              .formatted(
                  pickOne(
                      "DATE '2027-01-05'",
                      "TIME '-838:00:01.5'",
                      "TIMESTAMP '2027-01-05 10:00:00'",
                      "X'00FF'",
                      "CAST(REPEAT('x', 57) AS BINARY)",
                      "CAST(REPEAT('x', 130) AS BINARY)"));
      case 7, 8, 9 -> "CAST(JSON_QUOTE(%s) AS JSON)".formatted(createText());
      case 10, 11 -> createContainer("JSON_ARRAY(", () -> createJson(depth - 1));
      default -> createContainer("JSON_OBJECT(", () -> createText() + "," + createJson(depth - 1));
    };
  }

  private String createText() {
    StringBuilder text = new StringBuilder(pickOne("", "é😀", "x".repeat(130)));
    random.ints(random.nextInt(5), 0, 0xA0).forEach(text::appendCodePoint);
    return MySqlConnection.quoteText(text.toString());
  }

  private String createContainer(String prefix, Supplier<String> members) {
    StringJoiner sql = new StringJoiner(",", prefix, ")");
    Stream.generate(members).limit(random.nextInt(5)).forEach(sql::add);
    return sql.toString();
  }

  private String pickOne(String... options) {
    return options[random.nextInt(options.length)];
  }

  private Follower assertTextEqualsServer(String sourceType, Supplier<String> literals)
      throws Exception {
    Follower follower = followColumn(sourceType, "VARCHAR");
    insertValues(Stream.generate(literals).limit(2_000).toList());
    assertThat(follower.assertStreamEqualsCopy())
        .isEqualTo(server.queryRows("SELECT id, v FROM shop.t"));
    return follower;
  }

  private Follower followColumn(String sourceType, String lakeType) throws Exception {
    server.executeSql(
        "CREATE TABLE t (%s, v %s, id INT PRIMARY KEY)".formatted(IGNORED_COLUMNS, sourceType));
    return new Follower(server, "t", "id INTEGER NOT NULL PRIMARY KEY, v " + lakeType).copyTable();
  }

  private void insertValues(List<String> literals) throws Exception {
    StringJoiner rows = new StringJoiner(",");
    for (int i = 0; i < literals.size(); i++) {
      rows.add("(%d, %s, STRING_TO_VECTOR('[1,2]'), POINT(1, 2))".formatted(i, literals.get(i)));
    }
    server.executeSql(
        "SET sql_mode = 'ALLOW_INVALID_DATES'; INSERT INTO t (id, v, b, c) VALUES " + rows);
  }
}
