package io.snaproll.merge;

import io.snaproll.schema.Table;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * The codecs of the tables that one bucket used last. An evicted codec is loaded again from the
 * bucket's entries, which have its dictionaries. One thread at a time uses it.
 */
final class RowCodecCache {
  private final TextDictionary.Source source;
  private final long maxSizeBytes;
  private final Int2ObjectLinkedOpenHashMap<RowCodec> evictable =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectLinkedOpenHashMap<RowCodec> pinned = new Int2ObjectLinkedOpenHashMap<>();
  private List<Table> tables = List.of();
  private long sizeBytes;

  /**
   * Pinned codecs may exceed {@code maxSizeBytes}, as may the last loaded one until {@link
   * #evictExcessCodecs}.
   */
  RowCodecCache(TextDictionary.Source source, long maxSizeBytes) {
    this.source = source;
    this.maxSizeBytes = maxSizeBytes;
  }

  void setTables(List<Table> laterTables) throws IOException {
    tables = laterTables;
    evictable.clear();
    sizeBytes = 0;
    for (var entry : pinned.int2ObjectEntrySet()) {
      entry.setValue(entry.getValue().extend(tables.get(entry.getIntKey()), source));
    }
  }

  int countTables() {
    return tables.size();
  }

  /** The result must not encode after the next call, which may evict it. */
  RowCodec getCodec(int tableId) throws IOException {
    RowCodec codec = evictable.getAndMoveToLast(tableId);
    if (codec == null) {
      codec = pinned.get(tableId);
    }
    return codec == null ? loadCodec(tableId) : codec;
  }

  /** Like {@link #getCodec}, but the codec is never evicted. */
  RowCodec pinCodec(int tableId) throws IOException {
    RowCodec codec = getCodec(tableId);
    if (evictable.remove(tableId) != null) {
      sizeBytes -= codec.estimateMaxSizeBytes();
      pinned.put(tableId, codec);
    }
    return codec;
  }

  Collection<RowCodec> getPinnedCodecs() {
    return pinned.values();
  }

  void evictExcessCodecs() {
    while (sizeBytes > maxSizeBytes && !evictable.isEmpty()) {
      sizeBytes -= evictable.removeFirst().estimateMaxSizeBytes();
    }
  }

  private RowCodec loadCodec(int tableId) throws IOException {
    RowCodec codec = new RowCodec(tables.get(tableId), source);
    sizeBytes += codec.estimateMaxSizeBytes();
    evictExcessCodecs();
    evictable.put(tableId, codec);
    return codec;
  }
}
