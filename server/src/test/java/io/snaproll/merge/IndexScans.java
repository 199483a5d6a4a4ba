package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.RankRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the entries of scans whose keys are text, and checks that no key comes twice. */
final class IndexScans {
  private IndexScans() {}

  static RankRange selectParts(int startIndex, int endIndex, int partCount) {
    long rankCount = RankRange.ALL.end();
    return new RankRange(rankCount * startIndex / partCount, rankCount * endIndex / partCount);
  }

  static Map<String, byte[]> readValues(IndexScan scan) throws IOException {
    Map<String, byte[]> values = new LinkedHashMap<>();
    while (scan.advance()) {
      byte[] value = Arrays.copyOfRange(scan.getArray(), scan.getValueOffset(), scan.getValueEnd());
      assertThat(values.put(new String(scan.copyKey(), UTF_8), value)).isNull();
    }
    return values;
  }

  static Map<String, String> readTexts(KeyIndex index, RankRange range) throws IOException {
    Map<String, String> texts = new LinkedHashMap<>();
    try (IndexScan scan = new IndexScan(range, IndexScan.ALL_KEY_TAGS)) {
      index.addToScan(scan);
      readValues(scan).forEach((key, value) -> texts.put(key, new String(value, UTF_8)));
    }
    return texts;
  }
}
