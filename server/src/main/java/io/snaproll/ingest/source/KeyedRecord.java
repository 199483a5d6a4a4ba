package io.snaproll.ingest.source;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A fact about one key, in the encoding of {@link RecordCodec}. Equal rows have equal bytes.
 *
 * @param values empty if the kind has no row
 * @param version only of the lake's events
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyedRecord(Kind kind, byte[] key, long keyHash, byte[] values, long version) {
  static final byte[] NO_VALUES = new byte[0];

  /** The record and its arrays, and an entry of a map. */
  private static final int OVERHEAD_BYTES = 128;

  private static final Hash.Strategy<KeyedRecord> KEY_STRATEGY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(KeyedRecord record) {
          return Long.hashCode(record.keyHash);
        }

        @Override
        public boolean equals(@Nullable KeyedRecord left, @Nullable KeyedRecord right) {
          return left != null && right != null && Arrays.equals(left.key, right.key);
        }
      };

  enum Kind {
    /** The database has this row. */
    ROW,
    /** Like {@link #ROW}, with omitted values, which are those of the key's previous row. */
    PARTIAL_ROW,
    /** The key's only row is removed. */
    REMOVED_KEY,
    /** This row is removed, and the key may have another. */
    REMOVED_ROW,
    LAKE_ROW,
    LAKE_TOMBSTONE;

    /** Returns the index in {@link #values}. */
    @SuppressWarnings("EnumOrdinal") // It never leaves the process.
    int getCode() {
      return ordinal();
    }
  }

  KeyedRecord(Kind kind, byte[] key, byte[] values, long version) {
    this(kind, key, Hashing.farmHashFingerprint64().hashBytes(key).asLong(), values, version);
  }

  /** Returns a map, in insertion order, in which the records of one key are equal. */
  static <V> Map<KeyedRecord, V> createKeyMap() {
    return new Object2ObjectLinkedOpenCustomHashMap<>(KEY_STRATEGY);
  }

  KeyedRecord replaceRow(Kind newKind, byte[] newValues) {
    return new KeyedRecord(newKind, key, keyHash, newValues, 0);
  }

  /** A value takes more in a batch than here, where it may be a single byte. */
  long estimateSizeBytes() {
    return OVERHEAD_BYTES + key.length + 2L * values.length;
  }
}
