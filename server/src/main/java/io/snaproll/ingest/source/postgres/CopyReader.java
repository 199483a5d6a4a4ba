package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Reads the messages of a COPY or a replication stream, and refuses one that could exhaust the
 * heap. The log has a row's ignored columns too, of up to 1 GB each, and such a row would end each
 * node that takes the source over. pgJDBC allocates any length that the server announces, and has
 * no option or API for a limit, so this class looks at the length in its buffer first.
 */
final class CopyReader {
  private static final int HEAP_DIVISOR = 8;
  private static final long MAX_MESSAGE_BYTES = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
  private static final int HEADER_BYTES = 5;

  private final CopyOut copy;
  private final VisibleBufferedInputStream input;

  CopyReader(BaseConnection connection, CopyOut copy) {
    this.copy = copy;
    Object stream = readField(QueryExecutorBase.class, "pgStream", connection.getQueryExecutor());
    input = (VisibleBufferedInputStream) readField(PGStream.class, "pgInput", stream);
  }

  private static Object readField(Class<?> type, String name, Object owner) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of pgJDBC has no field " + name, e);
    }
  }

  /** Waits for the next message; null at the end. */
  byte @Nullable [] readMessage() throws IOException, SQLException {
    if (input.ensureBytes(HEADER_BYTES)) {
      int length = ByteBuffer.wrap(input.getBuffer()).getInt(input.getIndex() + 1);
      if (length > MAX_MESSAGE_BYTES) {
        throw new SourceStoppedException(
            ("a row or a message of the database has %d bytes, but the limit is %d, an eighth of"
                    + " the node's heap; shorten it, or raise -Xmx")
                .formatted(length, MAX_MESSAGE_BYTES));
      }
    }
    return copy.readFromCopy();
  }
}
