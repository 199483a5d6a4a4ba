package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Stores the keys that one side of a join has deferred, and the position of their {@link
 * Restatement}. Without such a key it stores nothing. One thread at a time uses it.
 *
 * <p>The key of each of its entries starts with the id of the arrangement whose values it has, so
 * that it is deleted with that arrangement. The id has a redundant byte, unlike that of a page. The
 * join's id and a {@link Kind} follow.
 */
final class DeferredKeyStore {
  private static final int FILTER_BIT_COUNT = 1 << 16;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /**
   * The rows of the small side with which the large side's rows of a key are paired.
   *
   * @param newRows null unless the key is that of the {@link Position} and has a cursor
   */
  record Versions(KeyVersion oldRows, @Nullable KeyVersion newRows) {}

  /**
   * A <em>round</em> restates the deferred keys in the order of their bytes.
   *
   * @param key the round's last key so far
   * @param cursor the last row of that key that has the new version, unless all have it
   */
  record Position(byte @Nullable [] key, @Nullable EncodedRow cursor, long roundPairCount) {
    static final Position START = new Position(null, null, 0);
  }

  private enum Kind {
    /** The number of keys, and the position. */
    HEADER(0),
    /** A {@link RowTree} with a row for each key. */
    QUEUE(1),
    /** Followed by a key. */
    VERSIONS(2);

    final int id;

    Kind(int id) {
      this.id = id;
    }
  }

  private final PageCache pages;
  private final TreeEditor editor;
  private final RowTree.Layout queueLayout;
  private final byte[] headerKey;
  private final byte[] queueKey;
  private final byte[] versionsPrefix;
  private byte @Nullable [] storedHeader;
  private long keyCount;

  /**
   * Has the bit of every key, which spares most other keys a read. Null without keys, and while
   * there are some from before {@link #loadHeader}.
   */
  private @Nullable BitSet filter;

  private Position position = Position.START;

  DeferredKeyStore(
      PageCache pages, TreeEditor editor, int pageBytes, int joinId, int smallId, int largeId) {
    this.pages = pages;
    this.editor = editor;
    queueLayout = new RowTree.Layout(pages, pageBytes, 1);
    headerKey = createPrefix(largeId, joinId, Kind.HEADER);
    queueKey = createPrefix(smallId, joinId, Kind.QUEUE);
    versionsPrefix = createPrefix(smallId, joinId, Kind.VERSIONS);
  }

  /** Must precede all other methods. Only its first call reads. */
  void loadHeader() throws IOException {
    if (storedHeader != null) {
      return;
    }
    storedHeader = pages.store.getValue(headerKey);
    if (storedHeader.length > 0) {
      ByteReader reader = new ByteReader(storedHeader);
      keyCount = reader.readUnsigned();
      long roundPairCount = reader.readUnsigned();
      byte[] key = reader.hasRemaining() ? reader.readBytes() : null;
      EncodedRow cursor =
          reader.hasRemaining() ? new EncodedRow(storedHeader, reader.position()) : null;
      position = new Position(key, cursor, roundPairCount);
    }
  }

  /** Stores {@code newPosition} and the number of keys. */
  void saveHeader(Position newPosition) {
    position = keyCount == 0 ? Position.START : newPosition;
    ByteWriter writer = new ByteWriter();
    if (keyCount > 0) {
      writer.writeUnsigned(keyCount);
      writer.writeUnsigned(position.roundPairCount());
    }
    if (position.key() != null) {
      writer.writeBytes(position.key());
    }
    if (position.cursor() != null) {
      writer.writeRaw(
          position.cursor().array, position.cursor().offset, position.cursor().countBytes());
    }
    byte[] header = writer.toByteArray();
    if (!Arrays.equals(header, storedHeader)) {
      storedHeader = header;
      pages.store.putValue(headerKey, header);
    }
  }

  boolean isEmpty() {
    return keyCount == 0;
  }

  Position getPosition() {
    return position;
  }

  @Nullable Versions findVersions(byte[] key) throws IOException {
    if (filter != null && !filter.get(computeFilterIndex(key))) {
      return null;
    }
    byte[] value = pages.store.getValue(createVersionsKey(key));
    if (value.length == 0) {
      return null;
    }
    ByteReader reader = new ByteReader(value);
    KeyVersion oldRows = new KeyVersion(reader.readBytes());
    return new Versions(oldRows, reader.hasRemaining() ? new KeyVersion(reader.readBytes()) : null);
  }

  /** Returns the least key above {@code previousKey}, or of all if that is null. */
  byte @Nullable [] findNextKey(byte @Nullable [] previousKey) throws IOException {
    EncodedRow row =
        new TreeCursor(
                new RowTree(queueLayout, queueKey),
                previousKey == null ? null : EncodedRow.ofValues(previousKey))
            .readNextRow();
    return row == null ? null : Arrays.copyOfRange(row.array, row.valuesOffset, row.valuesEnd);
  }

  /** {@code key} is absent. */
  void addKey(byte[] key, KeyVersion oldRows) throws IOException {
    RowTree queue = new RowTree(queueLayout, queueKey);
    EncodedRow row = EncodedRow.ofValues(key);
    var _ = editor.seekRow(queue, row);
    editor.putRow(queue, row);
    if (keyCount == 0) {
      filter = new BitSet();
    }
    if (filter != null) {
      filter.set(computeFilterIndex(key));
    }
    finishEdit(1);
    putVersions(key, new Versions(oldRows, null));
  }

  /** {@code key} is present. */
  void putVersions(byte[] key, Versions versions) {
    ByteWriter value = new ByteWriter();
    value.writeBytes(versions.oldRows().getValue());
    if (versions.newRows() != null) {
      value.writeBytes(versions.newRows().getValue());
    }
    pages.store.putValue(createVersionsKey(key), value.toByteArray());
  }

  /** {@code key} is present. */
  void removeKey(byte[] key) throws IOException {
    RowTree queue = new RowTree(queueLayout, queueKey);
    EncodedRow row = EncodedRow.ofValues(key);
    var _ = editor.seekRow(queue, row);
    editor.removeRow(queue, row);
    finishEdit(-1);
    pages.store.putValue(createVersionsKey(key), Page.EMPTY_VALUE);
  }

  private void finishEdit(int addedKeyCount) {
    keyCount += addedKeyCount;
    filter = keyCount == 0 ? null : filter;
    pages.flush();
    editor.releasePages();
  }

  private static int computeFilterIndex(byte[] key) {
    return (int) HASHER.hashBytesToLong(key) & (FILTER_BIT_COUNT - 1);
  }

  private byte[] createVersionsKey(byte[] key) {
    byte[] result = Arrays.copyOf(versionsPrefix, versionsPrefix.length + key.length);
    System.arraycopy(key, 0, result, versionsPrefix.length, key.length);
    return result;
  }

  private static byte[] createPrefix(int arrangementId, int joinId, Kind kind) {
    ByteWriter writer = new ByteWriter();
    writer.writeUnsigned(arrangementId);
    writer.array()[writer.size() - 1] |= (byte) 0x80;
    writer.writeByte(0);
    writer.writeUnsigned(joinId);
    writer.writeByte(kind.id);
    return writer.toByteArray();
  }
}
