package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The table map events of a dump, by table id. Every statement repeats them, so one is parsed only
 * when its bytes change, and only when a row of a mapped table needs it.
 */
final class TableMaps {
  private static final int TABLE_ID_BYTES = 6;
  private static final int MAX_IDLE_ENTRY_COUNT = 1_000;

  /** One table map event. */
  final class Entry {
    private final ByteBuffer bytes;
    private final @Nullable TableMapping mapping;
    private final ByteBuffer columnDefinitions;
    private @Nullable TableMap tableMap;

    private Entry(ByteBuffer event) {
      bytes = ByteBuffer.wrap(Buffers.readBytes(event, event.remaining()));
      columnDefinitions = bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN);
      Buffers.skipBytes(columnDefinitions, Short.BYTES);
      mapping = tables.findTable(readName(columnDefinitions), readName(columnDefinitions));
    }

    /** Returns null if the table is not mapped. */
    @Nullable TableMap findTableMap() throws IOException {
      if (tableMap == null && mapping != null) {
        tableMap = new TableMap(mapping, columnDefinitions, characterSets);
      }
      return tableMap;
    }

    boolean isMapped() {
      return mapping != null;
    }
  }

  private final MappedTables tables;
  private final CharacterSets characterSets;
  private final Long2ObjectMap<Entry> entriesByTableId = new Long2ObjectOpenHashMap<>();

  TableMaps(MappedTables tables, CharacterSets characterSets) {
    this.tables = tables;
    this.characterSets = characterSets;
  }

  void addEvent(ByteBuffer event) {
    long tableId = Buffers.readLittleEndian(event, TABLE_ID_BYTES);
    Entry entry = entriesByTableId.get(tableId);
    if (entry == null || !entry.bytes.equals(event)) {
      entriesByTableId.put(tableId, new Entry(event));
    }
  }

  /** Consumes the table id with which a row event begins. */
  Entry getEntry(ByteBuffer rowEvent) {
    Entry entry = entriesByTableId.get(Buffers.readLittleEndian(rowEvent, TABLE_ID_BYTES));
    if (entry == null) {
      throw new SourceStoppedException("the binlog has a row event without a table map");
    }
    return entry;
  }

  /** Is called between transactions. A table gets a new id whenever the server reopens it. */
  void evictEntries() {
    if (entriesByTableId.size() > MAX_IDLE_ENTRY_COUNT) {
      entriesByTableId.clear();
    }
  }

  private static String readName(ByteBuffer event) {
    String name = Buffers.readString(event, Buffers.readLength(event));
    event.get();
    return name;
  }
}
