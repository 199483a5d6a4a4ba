package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

final class SimpleJsonParserTest {
  private static final String PAGE =
      "{\"min_snapshot\": 204, \"tag\":\"q3\",\"queries\":[\"daily?seller_id=1,2\", \"\"]}";
  private static final String[] INSERTIONS = {
    "",
    " ",
    "\"",
    "\\",
    "\\\"",
    ",",
    ":",
    "[",
    "]",
    "{",
    "}",
    "0",
    "-",
    ".5",
    "e1",
    "\n",
    "é",
    "null",
    "\"tag\":\"b\",",
    "99999999"
  };

  @Test
  void acceptsOnlyWhatJacksonReadsTheSameWay() {
    ObjectReader jackson = Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      StringBuilder text = new StringBuilder(PAGE);
      for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
        int index = random.nextInt(text.length() + 1);
        text.replace(
            index, index + random.nextInt(3), INSERTIONS[random.nextInt(INSERTIONS.length)]);
      }
      byte[] bytes = text.toString().getBytes(UTF_8);
      JsonNode actual = SimpleJsonParser.tryParse(bytes);
      if (actual != null) {
        acceptedCount++;
        assertThat((Object) actual).as("%s", text).isEqualTo(jackson.readTree(bytes));
      }
    }
    assertThat(acceptedCount).isGreaterThan(5_000);
  }
}
