package io.snaproll.dataflow;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A page store that counts its reads, and treats values above {@code maxShortBytes} as long. */
final class MemoryPages implements PageStore {
  private static final HexFormat HEX = HexFormat.of();

  final Map<String, String> valuesByKey = new TreeMap<>();
  long readCount;
  private final int maxShortBytes;

  MemoryPages(int maxShortBytes) {
    this.maxShortBytes = maxShortBytes;
  }

  @Override
  public byte[] @Nullable [] getShortValues(List<byte[]> keys) {
    return keys.stream()
        .map(this::getValue)
        .map(value -> value.length > maxShortBytes ? null : value)
        .toArray(byte[][]::new);
  }

  @Override
  public byte[] getValue(byte[] key) {
    readCount++;
    return HEX.parseHex(valuesByKey.getOrDefault(HEX.formatHex(key), ""));
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    valuesByKey.put(HEX.formatHex(key), HEX.formatHex(value));
    valuesByKey.remove(HEX.formatHex(key), "");
  }
}
