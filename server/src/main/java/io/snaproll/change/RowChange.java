package io.snaproll.change;

import io.snaproll.common.ByteReader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * Adds {@code weight} copies of a row to an arrangement; see {@link ArrangedRows} for its bytes.
 */
public record RowChange(int arrangementId, byte[] key, byte[] values, long weight) {
  /** By arrangement, key and values. It ignores the weight. */
  public static final Comparator<RowChange> ORDER =
      Comparator.comparingInt(RowChange::arrangementId)
          .thenComparing(RowChange::key, Arrays::compareUnsigned)
          .thenComparing(RowChange::values, Arrays::compareUnsigned);

  /** Passes on the row changes of a change array that are addressed to {@code destinationId}. */
  public static void readAll(byte[] changes, int destinationId, Consumer<RowChange> consumer) {
    for (ByteReader reader = new ByteReader(changes); reader.hasRemaining(); ) {
      int recordEnd = reader.readUnsignedInt() + reader.position();
      if (reader.readUnsignedInt() == destinationId) {
        var _ = reader.readUnsigned();
        while (reader.position() < recordEnd) {
          consumer.accept(
              new RowChange(
                  reader.readUnsignedInt(),
                  reader.readBytes(),
                  reader.readBytes(),
                  reader.readSigned()));
        }
      }
      reader.seek(recordEnd);
    }
  }
}
