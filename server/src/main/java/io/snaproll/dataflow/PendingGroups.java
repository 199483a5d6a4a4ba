package io.snaproll.dataflow;

import io.snaproll.change.Accumulators;
import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sums the changes of groups across the batches of one snapshot. A changed group is paired with all
 * rows of its key, so a large commit would otherwise repeat that work once for each batch, unless
 * the key is among the {@link DeferredKeys}. One thread at a time uses it.
 */
final class PendingGroups {
  private static final int GROUP_OVERHEAD_BYTES = 200;

  /** The root key, and the values outside the key. */
  private record GroupId(ByteBuffer key, ByteBuffer values) {}

  private Map<GroupId, EncodedRow> changesByGroup = new LinkedHashMap<>();
  private long heapBytes;

  /** Adds a change in the format of a row record, which it does not retain. */
  void addChange(byte[] record, int keyOffset, int rowOffset, Accumulators sums) {
    EncodedRow change = new EncodedRow(record, rowOffset);
    ByteBuffer key = ByteBuffer.wrap(record, keyOffset, rowOffset - keyOffset);
    GroupId id = new GroupId(key, wrapValues(change));
    EncodedRow previous = changesByGroup.get(id);
    if (previous == null) {
      EncodedRow copy = change.copyRow();
      ByteBuffer keyCopy = ByteBuffer.wrap(Arrays.copyOfRange(record, keyOffset, rowOffset));
      changesByGroup.put(new GroupId(keyCopy, wrapValues(copy)), copy);
      heapBytes += GROUP_OVERHEAD_BYTES + key.remaining() + 2L * copy.countBytes();
      return;
    }
    sums.setSums(previous);
    sums.addSums(change);
    EncodedRow sum = sums.createRow(change);
    if (sum == null) {
      changesByGroup.remove(id);
    } else {
      changesByGroup.replace(id, sum);
    }
  }

  /** Returns an upper bound, which includes the groups whose changes have cancelled. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the sums as one row record, in the order of their first changes, and forgets them. */
  byte[] takeRecord() {
    ByteWriter record = new ByteWriter();
    changesByGroup.forEach(
        (id, change) -> {
          record.writeBytes(id.key().array());
          record.writeRaw(change.array, change.offset, change.countBytes());
        });
    changesByGroup = new LinkedHashMap<>();
    heapBytes = 0;
    return record.toByteArray();
  }

  private static ByteBuffer wrapValues(EncodedRow row) {
    return ByteBuffer.wrap(row.array, row.valuesOffset, row.countValueBytes());
  }
}
