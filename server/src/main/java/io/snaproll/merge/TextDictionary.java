package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.Overlay;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the first short texts that a bucket stores in one column. It only grows, and is itself an
 * entry of the index. Like every entry it is a function of the log alone, so that the runs of
 * different replicas agree on the codes. One thread at a time uses a dictionary.
 */
final class TextDictionary {
  static final int MAX_SIZE = 64;
  static final int NO_CODE = -1;

  /** The heap of a full dictionary, with its hash table. */
  static final int MAX_HEAP_BYTES = 7 << 10;

  private static final int MAX_TEXT_BYTES = 32;
  private static final int RECENT_TEXT_COUNT = 13;

  /** The entries of a bucket. */
  interface Source {
    byte @Nullable [] getValue(KeyBatch key) throws IOException;
  }

  private final KeyBatch key;
  private final List<byte[]> texts = new ArrayList<>();

  @SuppressWarnings("UndefinedEquals") // The strategy compares contents.
  private final Object2IntMap<byte[]> codesByText =
      new Object2IntOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

  private final byte[] @Nullable [] recentTexts = new byte[RECENT_TEXT_COUNT][];
  private final byte[] recentCodes = new byte[RECENT_TEXT_COUNT];
  private int maxTextBytes = MAX_TEXT_BYTES;
  private int maxSize = MAX_SIZE;

  TextDictionary(int tableId, int columnIndex) {
    key = KeyBatch.of(encodeKey(tableId, columnIndex));
    codesByText.defaultReturnValue(NO_CODE);
  }

  static byte[] encodeKey(int tableId, int columnIndex) {
    ByteWriter writer = new ByteWriter();
    // The key of a row never starts with a zero byte.
    writer.writeByte(0);
    writer.writeUnsigned(tableId);
    writer.writeUnsigned(columnIndex);
    return writer.toByteArray();
  }

  /** From now on no text has a code, although the existing codes can still be decoded. */
  void disable() {
    maxTextBytes = -1;
    Arrays.fill(recentTexts, null);
  }

  /** From now on no further text gets a code. */
  void freeze() {
    maxSize = texts.size();
  }

  /** Reads the stored texts. Call it once, before any other method. */
  void load(Source source) throws IOException {
    byte[] value = source.getValue(key);
    if (value != null) {
      for (ByteReader reader = new ByteReader(value); reader.hasRemaining(); ) {
        add(reader.readBytes());
      }
    }
  }

  /** Returns the code of {@code text}, or NO_CODE. A new code is saved in {@code overlay}. */
  @SuppressWarnings("ReferenceEquality")
  int encode(byte[] text, Overlay overlay) {
    // The rows of a batch share the arrays of equal texts.
    int slot = text.length == 0 ? 0 : (text[0] & 0xFF) % RECENT_TEXT_COUNT;
    if (text != recentTexts[slot]) {
      if (text.length > maxTextBytes) {
        return NO_CODE;
      }
      recentCodes[slot] = (byte) findOrAdd(text, overlay);
      recentTexts[slot] = text;
    }
    return recentCodes[slot];
  }

  byte[] decode(int code) {
    return texts.get(code);
  }

  private int findOrAdd(byte[] text, Overlay overlay) {
    int code = codesByText.getInt(text);
    if (code != NO_CODE || texts.size() == maxSize) {
      return code;
    }
    add(text);
    ByteWriter value = new ByteWriter();
    texts.forEach(value::writeBytes);
    overlay.put(key, 0, value);
    return texts.size() - 1;
  }

  private void add(byte[] text) {
    codesByText.put(text, texts.size());
    texts.add(text);
  }
}
