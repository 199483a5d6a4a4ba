package io.snaproll.ingest.parse;

import static io.snaproll.ingest.parse.EventFormat.CSV;
import static io.snaproll.ingest.parse.EventFormat.JSON_LINES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventParserTest {
  private static final Schema SCHEMA =
      SchemaDefinition.capture(
              """
              CREATE TABLE items (
                id INT PRIMARY KEY, v BIGINT NOT NULL, quantity INT NOT NULL CHECK (quantity >= 0),
                note TEXT, price DECIMAL(18,2), at_time TIMESTAMPTZ, paid BOOL, code VARCHAR(2)
              ) WITH (version_column = 'v');
              CREATE TABLE marks (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');
              CREATE MATERIALIZED VIEW totals AS
              SELECT code, SUM(quantity * 1000) AS grams FROM items GROUP BY 1;
              """)
          .compile();
  private static final Table ITEMS = SCHEMA.tables().getFirst();
  private static final EventParser PARSER = new EventParser(SCHEMA);
  private static final String VALID_JSON = "{\"id\":1,\"v\":1,\"quantity\":1}\n";
  private static final String VALID_CSV = "id,v,quantity,note\n1,1,1,a\n";

  @Test
  void parsesJsonLines() throws IOException {
    String body =
        """
        \uFEFF{"id":1,"v":9223372036854775807,"quantity":2,"note":"é\\ud83d\\ude00","price":9999999999999999.99}\r

        {"price":"-0.5","at_time":"2027-01-05T11:15:00.5+01:00","paid":true,"code":"éé","id":2,"v":1,"quantity":0,"note":null}
        {"id":3,"v":4,"note":"dropped","_deleted":true}
        {"id":4,"v":4,"quantity":1,"_deleted":false}\
        """;
    assertThat(formatRows(parse(body, JSON_LINES, ITEMS)))
        .containsExactly(
            "items 1|9223372036854775807|2|é😀|9999999999999999.99|-|-|-",
            "items 2|1|0|-|-0.50|2027-01-05T10:15:00.500Z|true|éé",
            "items deleted 3|4|-|-|-|-|-|-",
            "items 4|4|1|-|-|-|-|-");
  }

  @Test
  void parsesSeveralTablesWithTableFieldAnywhere() throws IOException {
    String body =
        """
        {"id":1,"v":1,"_table":"marks"}
        {"id":2,"note":null,"paid":false,"_table":"items","v":1,"quantity":3}
        {"_table":"marks","id":3,"v":2,"_deleted":true}
        """;
    assertThat(formatRows(parse(body, JSON_LINES, null)))
        .containsExactly("marks 1|1", "marks deleted 3|2", "items 2|1|3|-|-|-|false|-");
  }

  @Test
  void parsesCsv() throws IOException {
    String body =
        """
        \uFEFF\r
        note,id,v,quantity,_deleted\r
        "a,""b""
        c",1,1,1,\r
        \r
        "",2,1,1,false
        ,3,1,1,
        ,4,2,,true\
        """;
    assertThat(formatRows(parse(body, CSV, ITEMS)))
        .containsExactly(
            "items 1|1|1|a,\"b\"\nc|-|-|-|-",
            "items 2|1|1||-|-|-|-",
            "items 3|1|1|-|-|-|-|-",
            "items deleted 4|2|-|-|-|-|-|-");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;v;quantity;note\r\n1;2;3;\" é,;\"\r\n",
        "sep=;\nid;v;quantity;note\n1;2;3;\" é,;\"",
        "id\tv\tquantity\tnote\r1\t2\t3\t é,;\r",
        "\"ID\", V ,Quantity,NOTE\n1,2,3,\" é,;\"\n",
        "Items,,,\nExported,5 January,,\n,,,\nid,v,quantity,note\n,,,\n  \n1,2,3,\" é,;\"\n,,,\n",
        ",id,v,quantity,note,,\n,1,2,3,\" é,;\",,\n"
      })
  void parsesCsvOfSpreadsheets(String body) throws IOException {
    for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      byte[] bytes = ("\uFEFF" + body).getBytes(charset);
      assertThat(
              formatRows(
                  new EventParser(SCHEMA).parse(new ByteArrayInputStream(bytes), CSV, ITEMS)))
          .containsExactly("items 1|2|3| é,;|-|-|-|-");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          at_time | 2027-01-05 10:15:00 -0500 | 2027-01-05T15:15:00Z
          at_time | 2027-01-05 10:15:00.25 UTC | 2027-01-05T10:15:00.250Z
          at_time | 2027-01-05T10:15+01:00[Europe/Berlin] | 2027-01-05T09:15:00Z
          at_time | 2027-07-05 10:15:00 Europe/Berlin | 2027-07-05T08:15:00Z
          at_time | 2027-01-05 13:15:00 America/New_York | 2027-01-05T18:15:00Z
          at_time | 2027-01-05 10:15:00 +0100 CET | 2027-01-05T09:15:00Z
          at_time | 1900-01-01 00:19:32+00:19:32 | 1900-01-01T00:00:00Z
          at_time | 20270105T101500,5Z | 2027-01-05T10:15:00.500Z
          at_time | Tue, 5 Jan 2027 10:15:00 GMT | 2027-01-05T10:15:00Z
          at_time | January 5, 2027 12:15 AM GMT-5 | 2027-01-05T05:15:00Z
          at_time | 2027/1/5 1:15:00 pm Z | 2027-01-05T13:15:00Z
          at_time | 2027-01-05 10:15:00 CST | several offsets
          at_time | 2027-10-31 02:30:00 Europe/Berlin | occurs 2 times
          at_time | 13/01/2027 10:15Z | the month may come first
          at_time | 2027-01-05 10:15:00.0000001 UTC | microsecond precision
          at_time | 2027-02-30 10:15:00 UTC | does not exist
          at_time | 2027-01-05 | needs an offset
          price | ~ 5 ~ | 5.00
          price | 1,234.50 | 1234.50
          price | -1.234,5 | -1234.50
          price | (1 234) | -1234.00
          price | 1,23,456 | 123456.00
          price | 1'234.5- | -1234.50
          price | 0,25 | 0.25
          price | 1,230 | may separate thousands
          price | (1.230) | may separate thousands
          price | 1,2,3 | expected a number
          price | 0,001 | at most 2 fraction digits
          price | $5 | expected a number
          price | ~~ | -
          paid | t | true
          paid | No | false
          paid | 1 | true
          """)
  void readsEachSpellingThatHasOneMeaning(String column, String text, String expected) {
    String json = "{\"id\":\"1\",\"v\":1,\"quantity\":1,\"%s\":\"%s\"}".formatted(column, text);
    String csv = "id,v,quantity,%s\n1, 1,1,\"%s\"".formatted(column, text);
    for (EventFormat format : EventFormat.values()) {
      String result =
          describeResult(() -> parse(format == CSV ? csv : json, format, ITEMS)).getFirst();
      if (expected.contains(" ")) {
        assertThat(result).startsWith("line ").contains(expected);
      } else {
        assertThat(Splitter.on('|').splitToList(result))
            .element(ITEMS.findColumnIndex(column))
            .isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1.000 | 12,50", "1.234,5 | -2.500"})
  void refusesAPointBeforeThreeDigitsInAColumnWithDecimalCommas(String first, String second) {
    String csv = "id,v,quantity,price\n1,1,1,\"%s\"\n2,1,1,\"%s\"".formatted(first, second);
    assertInvalid(csv, CSV, ITEMS, "line 3: ", "may separate thousands");
  }

  @Test
  void refusesAmbiguousCsv() {
    assertInvalid("Items\n\nid;v;quantity\n1;1;2.000\n", CSV, ITEMS, "line 4: ", "thousands");
    assertInvalid("id,v,quantity\n1,1.23457E+15,1\n", CSV, ITEMS, "line 2: ", "drops digits");
    assertInvalid("id,v,quantity,\n1,1,1,x\n", CSV, ITEMS, "line 2: ", "no name in the header");
    assertInvalid("1,1,1\nid,v,quantity\n", CSV, ITEMS, "line 1: ", "column '1' is unknown");
    assertInvalid("Items\nItem id,v\nabc,def\n", CSV, ITEMS, "line 2: ", "'Item id' is unknown");
    assertInvalid("id;v;quantity\n1;1;2.000 \n", CSV, ITEMS, "line 2: ", "thousands");
    assertInvalid("id\tv\tquantity\tnote\n1\t1\t1\ta\\tb\n", CSV, ITEMS, "line 2: ", "an escape");
    assertInvalid("note,id,v,quantity,code\nTotal,3,2,2,\n", CSV, ITEMS, "line 2: ", "totals");
    assertInvalid("id,v,quantity,at_time\n1,1,1,46419.5\n", CSV, ITEMS, "line 2: ", "day number");
    assertInvalid("PK\3\4\0", CSV, ITEMS, "line 1: ", "zip archive");
    assertInvalid("i\0d\0,\0v\0", CSV, ITEMS, "line 1: ", "UTF-16");
  }

  @ParameterizedTest
  @EnumSource
  void returnsNoBatchForEmptyBody(EventFormat format) throws IOException {
    assertThat(parse("", format, ITEMS)).isEmpty();
    assertThat(parse(format == CSV ? "id,v\n" : "\n \n", format, ITEMS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {"id":1,"v":1} | column quantity is NOT NULL
          {"id":1,"v":1,"quantity":null} | column quantity is NOT NULL
          {"id":1,"_deleted":true} | column v is NOT NULL
          {"id":1,"v":1,"_deleted":true,"price":"x"} | column price, value 'x'
          {"id":1,"v":1,"_deleted":true,"quantity":-1} | quantity=-1
          {"id":1,"v":1,"quantity":-1} | CHECK (quantity >= 0) fails for quantity=-1
          {"id":1,"v":1,"quantity":1,"code":"abc"} | VARCHAR(2) fails for code='abc'
          {"id":1,"v":1,"quantity":2147484} | totals: quantity * 1000 overflows INTEGER for quantity=2147484
          {"other":1} | column 'other' is unknown
          {"_table":"marks"} | column '_table' is unknown
          {"note":null,"note":"a"} | column note is repeated
          {"_deleted":true,"_deleted":false} | column _deleted is repeated
          {"_deleted":2} | expected true or false
          {"id":1.5} | column id, value '1.5': INTEGER cannot hold a fraction
          {"id":2147483648} | column id, value '2147483648': out of range
          {"v":9223372036854775808} | out of range for BIGINT
          {"id":true} | needs a JSON number
          {"note":1.0} | needs a JSON string
          {"note":["a"]} | column 'note': a JSON array
          {"note":"\\ud83d"} | surrogate
          {"price":0.001} | at most 2 fraction digits
          {"price":1e999999999} | out of range
          {"price":NaN} | 'NaN' is not a number; write null
          {"at_time":1799162100000} | needs a unit
          {"at_time":"2027-01-05T10:15:00"} | needs an offset
          {"id":1,"v":1,"quantity":1} {"id":2,"v":1,"quantity":1} | one JSON object on each line
          [{"id":1}] | one JSON object on each line
          7 | one JSON object on each line
          {"id":1,} | invalid JSON
          {"id":1 | not closed
          nonsense | invalid JSON
          """)
  void refusesJsonRow(String row, String expectedMessage) {
    assertInvalid(VALID_JSON + "\n" + row + "\n", JSON_LINES, ITEMS, "line 3: ", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":1,"v":1} | _table is missing
          {"id":1,"v":1,"_table":null} | _table is missing or is not a string
          {"_table":"other"} | _table 'other' is not one of [items, marks]
          {"_table":"marks","_table":"items"} | _table is repeated
          {"id":1,"id":1,"_table":"marks"} | column id is repeated
          {"id":true,"_table":"marks"} | needs a JSON number
          {"a":1,"b":1,"c":1,"d":1,"e":1,"f":1,"g":1,"h":1,"i":1,"j":1,"k":1} | more columns
          """)
  void refusesMultiTableRow(String row, String expectedMessage) {
    assertInvalid(row, JSON_LINES, null, "line 1: ", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,1,1 | fewer fields
          1,1,1,a,b | more fields
          1,1,,a | column quantity is NOT NULL
          1,1,x,a | column quantity, value 'x'
          1,1,1,"a | quote
          1,1,1,"a"b | quote
          """)
  void refusesCsvRow(String row, String expectedMessage) {
    assertInvalid(VALID_CSV + row + "\n", CSV, ITEMS, "line 3: ", expectedMessage);
  }

  @Test
  void refusesCsvHeaderAndMultilineJson() {
    assertInvalid("id,other\n", CSV, ITEMS, "line 1: ", "column 'other' is unknown");
    assertInvalid("id,v,id\n", CSV, ITEMS, "line 1: ", "column id is repeated");
    assertInvalid(VALID_CSV, CSV, null, "CSV", "one table");
    assertInvalid(VALID_JSON.replace(",", ",\n"), JSON_LINES, ITEMS, "line 1: ", "must end on");
  }

  @ParameterizedTest
  @EnumSource
  void limitsStringLength(EventFormat format) throws IOException {
    String longest = "é".repeat(EventParser.MAX_STRING_BYTES / 2) + "a";
    assertThat(parse(createBody(format, longest), format, ITEMS).getFirst().getBytes(3, 1))
        .isEqualTo(longest.getBytes(UTF_8));
    assertInvalid(createBody(format, longest + "a"), format, ITEMS, "line ", "at most 65535 bytes");
    assertInvalid(createBody(format, "a".repeat(1 << 20)), format, ITEMS, "line ", "maximum");
  }

  @ParameterizedTest
  @EnumSource
  void refusesInvalidUtf8(EventFormat format) {
    // A stray byte, an overlong form, an encoded surrogate and a truncated sequence.
    for (String bytes : List.of("\u00FF", "\u00C0\u00AF", "\u00ED\u00A0\u0080", "\u00E2\u0082")) {
      InputStream body = new ByteArrayInputStream(createBody(format, bytes).getBytes(ISO_8859_1));
      assertThatThrownBy(() -> PARSER.parse(body, format, ITEMS))
          .isInstanceOf(RequestException.class)
          .hasMessageStartingWith(format == CSV ? "line 3: " : "line 2: ")
          .hasMessageContaining("not valid UTF-8");
    }
  }

  @ParameterizedTest
  @EnumSource
  void limitsRowCount(EventFormat format) throws IOException {
    Table marks = SCHEMA.tables().getLast();
    String row = format == CSV ? "1,1\n" : "{\"id\":1,\"v\":1}\n";
    String body = (format == CSV ? "id,v\n" : "") + row.repeat(EventParser.MAX_ROW_COUNT);
    assertThat(parse(body, format, marks).getFirst().rowCount()).isEqualTo(1_000_000);
    assertThatThrownBy(() -> parse(body + row, format, marks))
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @ParameterizedTest
  @EnumSource
  void passesStreamFailuresThrough(EventFormat format) {
    for (Exception failure :
        List.of(new IOException("reset"), new RequestException(ErrorCode.TOO_LARGE, "256 MiB"))) {
      InputStream failing =
          new InputStream() {
            @Override
            public int read() throws IOException {
              return read(new byte[1], 0, 1);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
              if (failure instanceof IOException ioFailure) {
                throw ioFailure;
              }
              throw (RequestException) failure;
            }
          };
      InputStream body =
          new SequenceInputStream(
              new ByteArrayInputStream(createBody(format, "a").getBytes(UTF_8)), failing);
      assertThatThrownBy(() -> PARSER.parse(body, format, ITEMS)).isSameAs(failure);
    }
  }

  @ParameterizedTest
  @EnumSource
  void corruptBodyIsAcceptedOrRefusedAsInvalid(EventFormat format) throws IOException {
    Random random = new Random(1);
    byte[] valid = createBody(format, "é").getBytes(UTF_8);
    int refusalCount = 0;
    for (int i = 0; i < 5_000; i++) {
      byte[] body = valid.clone();
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      body[random.nextInt(body.length)] = valid[random.nextInt(body.length)];
      try {
        PARSER.parse(new ByteArrayInputStream(body, 0, body.length - i % 5), format, ITEMS);
      } catch (RequestException e) {
        assertThat(e.detail()).matches("(?s)line [1-9]: .*");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(4_000);
  }

  @Test
  void scannerAndJacksonGiveTheSameRowsAndErrors() {
    List<String> lines =
        List.of(
            "{\"_table\":\"marks\",\"id\":-2147483648,\"v\":0,\"_deleted\":false}\n",
            "{ \"id\": 10,\t\"v\" :922337203685477580, \"quantity\":1.0,\"_table\":\"items\" }\r\n",
            "{\"_table\":\"items\",\"id\":1,\"v\":2,\"quantity\":3,\"note\":\"a\\\"é\\u00e9\\n"
                + "😀\"}\n",
            "{\"_table\":\"items\",\"id\":1,\"v\":2,\"price\":-10.25,\"paid\":null,\"_deleted\":true}\n",
            "{\"_table\":\"items\",\"id\":1,\"v\":2,\"quantity\":0,\"code\":\"é\","
                + "\"at_time\":\"2027-01-05T11:15:00.5+01:00\",\"price\":\"1\"}\n",
            " \n");
    byte[] alphabet = "{}[]\",:\\ \t\r\n-+.019eEtu_é\0".getBytes(UTF_8);
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int i = 0; i < 30_000; i++) {
      StringBuilder text = new StringBuilder();
      // A few bodies are long enough to refill the buffer.
      random
          .ints(i % 50 == 0 ? 200 : 3, 0, lines.size())
          .forEach(index -> text.append(lines.get(index)));
      byte[] body = text.toString().getBytes(UTF_8);
      body[random.nextInt(body.length)] =
          i % 8 == 0 ? (byte) random.nextInt() : alphabet[random.nextInt(alphabet.length)];
      int length = body.length - i % 3;

      List<String> expected =
          describeResult(
              () -> {
                RequestRows rows =
                    new RequestRows(SCHEMA, WorkLimits.NONE, ParseOptions.DEFAULT, _ -> {});
                InputStream input = new ByteArrayInputStream(body, 0, length);
                JsonLinesReader.read(new StrictUtf8Reader(input), rows, null, 0);
                return rows.finishBatches();
              });
      assertThat(
              describeResult(
                  () -> PARSER.parse(new ByteArrayInputStream(body, 0, length), JSON_LINES, null)))
          .as(() -> new String(body, 0, length, UTF_8))
          .isEqualTo(expected);
      acceptedCount += expected.isEmpty() || expected.getFirst().startsWith("line ") ? 0 : 1;
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  @Test
  void lineNumbersContinueAfterADeclinedLine() {
    String body = VALID_JSON.repeat(5_000) + VALID_JSON.replace("1}", "1e0}") + "{\"id\":1.5}";
    assertInvalid(body, JSON_LINES, ITEMS, "line 5002: ", "cannot hold a fraction");
  }

  /** Returns the formatted rows, or the error. */
  private static List<String> describeResult(Callable<List<RowBatch>> parsing) {
    try {
      return formatRows(parsing.call());
    } catch (RequestException e) {
      return List.of(e.detail());
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  /** Returns a body whose second row has this note. */
  private static String createBody(EventFormat format, String note) {
    return format == CSV
        ? VALID_CSV + "2,1,1," + note + "\n"
        : VALID_JSON + "{\"id\":2,\"v\":1,\"quantity\":1,\"note\":\"" + note + "\"}\n";
  }

  private static List<RowBatch> parse(String body, EventFormat format, Table table)
      throws IOException {
    return PARSER.parse(new ByteArrayInputStream(body.getBytes(UTF_8)), format, table);
  }

  private static void assertInvalid(
      String body, EventFormat format, Table table, String expectedPrefix, String expectedMessage) {
    assertThatThrownBy(() -> parse(body, format, table))
        .isInstanceOfSatisfying(
            RequestException.class,
            e -> {
              assertThat(e.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
              assertThat(e.detail())
                  .startsWith(expectedPrefix)
                  .contains(expectedMessage)
                  .hasSizeLessThan(400);
            });
  }

  private static List<String> formatRows(List<RowBatch> batches) {
    List<String> rows = new ArrayList<>();
    for (RowBatch batch : batches) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        StringJoiner row =
            new StringJoiner(
                "|", batch.table() + (batch.isDeleted(rowIndex) ? " deleted " : " "), "");
        for (int i = 0; i < batch.table().columns().size(); i++) {
          ColumnType type = batch.table().columns().get(i).type();
          if (batch.isNull(i, rowIndex)) {
            row.add("-");
          } else if (type.isVarchar()) {
            row.add(new String(batch.getBytes(i, rowIndex), UTF_8));
          } else {
            row.add(ValueText.format(type, batch.getLong(i, rowIndex)));
          }
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
