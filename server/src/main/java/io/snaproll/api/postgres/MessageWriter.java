package io.snaproll.api.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.query.format.TextCache;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.Session;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/**
 * Collects backend messages in an array, because a ByteBuf checks its state and bounds on each
 * write. The connections of an event loop share one: each drains it before it yields the thread.
 */
final class MessageWriter {
  private static final int CHUNK_BYTE_COUNT = 56 * 1024;
  private static final int BUFFER_LENGTH = 64 * 1024;
  private static final int MAX_NUMBER_FIELD_BYTES = Integer.BYTES + ValueText.MAX_LENGTH;
  private static final int CACHED_DATE_COUNT = 1_024;
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final FastThreadLocal<MessageWriter> WRITERS =
      new FastThreadLocal<>() {
        @Override
        protected MessageWriter initialValue() {
          return new MessageWriter();
        }
      };

  private final TextCache dateTexts = new TextCache(CACHED_DATE_COUNT);
  private final byte[] initialBuffer = new byte[BUFFER_LENGTH];
  private byte[] buffer = initialBuffer;
  private int length;

  /** The end of the last complete message. */
  private int messageStart;

  private MessageWriter() {}

  static MessageWriter getForCurrentThread() {
    return WRITERS.get();
  }

  boolean isEmpty() {
    return messageStart == 0;
  }

  /** Returns whether enough has been written for one send. */
  boolean isFull() {
    return length >= CHUNK_BYTE_COUNT;
  }

  /** Returns the complete messages, and forgets them. */
  ByteBuf drain(ByteBufAllocator allocator) {
    int byteCount = messageStart;
    byte[] bytes = buffer;
    buffer = initialBuffer;
    length = 0;
    messageStart = 0;
    return allocator.ioBuffer(byteCount).writeBytes(bytes, 0, byteCount);
  }

  /** Discards a message that an error has interrupted. */
  MessageWriter begin(char type) {
    length = messageStart;
    return writeByte(type).writeInt(0);
  }

  void end() {
    INTS.set(buffer, messageStart + 1, length - messageStart - 1);
    messageStart = length;
  }

  int getMessageLength() {
    return length - messageStart;
  }

  MessageWriter writeByte(int value) {
    reserve(1);
    buffer[length++] = (byte) value;
    return this;
  }

  MessageWriter writeShort(int value) {
    reserve(Short.BYTES);
    SHORTS.set(buffer, length, (short) value);
    length += Short.BYTES;
    return this;
  }

  MessageWriter writeInt(int value) {
    reserve(Integer.BYTES);
    INTS.set(buffer, length, value);
    length += Integer.BYTES;
    return this;
  }

  MessageWriter writeLong(long value) {
    return writeInt((int) (value >> Integer.SIZE)).writeInt((int) value);
  }

  /** Writes a zero-terminated string, in which a zero character becomes a space. */
  MessageWriter writeString(String text) {
    return writeBytes(text.replace('\0', ' ').getBytes(UTF_8)).writeByte(0);
  }

  /** Writes a length and then {@code bytes}. */
  void writeField(byte[] bytes) {
    writeInt(bytes.length).writeBytes(bytes);
  }

  /** Writes a length and then the text of {@code value}. */
  void writeIntegerField(long value) {
    reserve(MAX_NUMBER_FIELD_BYTES);
    endField(NumberOutput.outputLong(value, buffer, length + Integer.BYTES));
  }

  /** Writes a length and then the text of a date. */
  void writeDateField(long epochDay) {
    reserve(MAX_NUMBER_FIELD_BYTES);
    int start = length + Integer.BYTES;
    int end = dateTexts.tryWrite((int) epochDay, epochDay, buffer, start);
    if (end == start) {
      end = ValueText.format(ColumnType.DATE, epochDay, buffer, start);
      dateTexts.store((int) epochDay, epochDay, buffer, start, end);
    }
    endField(end);
  }

  void writeError(SqlException error, boolean isFatal) {
    String severity = isFatal ? "FATAL" : "ERROR";
    begin('E').writeByte('S').writeString(severity).writeByte('V').writeString(severity);
    writeByte('C').writeString(error.code());
    if (error.state() == SqlState.RESULT_TYPE_CHANGED) {
      // By this routine, pgJDBC, asyncpg and Rails know that they must prepare the statement again.
      writeByte('R').writeString("RevalidateCachedQuery");
    }
    writeByte('M').writeString(error.detail()).writeByte(0).end();
  }

  void writeWarning(String text) {
    begin('N').writeByte('S').writeString("WARNING").writeByte('V').writeString("WARNING");
    writeByte('C').writeString("01000").writeByte('M').writeString(text).writeByte(0).end();
  }

  /** Writes CopyInResponse or CopyOutResponse. */
  void writeCopyResponse(char type, boolean isBinary, int columnCount) {
    begin(type).writeByte(isBinary ? 1 : 0).writeShort(columnCount);
    for (int i = 0; i < columnCount; i++) {
      writeShort(isBinary ? 1 : 0);
    }
    end();
  }

  void writeParameterStatus(String name, String value) {
    begin('S').writeString(name).writeString(value).end();
  }

  void writeReadyForQuery(Session.Status status) {
    char indicator =
        switch (status) {
          case IDLE -> 'I';
          case OPEN -> 'T';
          case FAILED -> 'E';
        };
    begin('Z').writeByte(indicator).end();
  }

  private void endField(int end) {
    INTS.set(buffer, length, end - length - Integer.BYTES);
    length = end;
  }

  MessageWriter writeBytes(byte[] bytes) {
    reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
    return this;
  }

  private void reserve(int byteCount) {
    if (buffer.length - length < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, length + byteCount));
    }
  }
}
