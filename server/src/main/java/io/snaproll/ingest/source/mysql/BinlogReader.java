package io.snaproll.ingest.source.mysql;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.network.protocol.command.Command;
import com.github.shyiko.mysql.binlog.network.protocol.command.DumpBinaryLogCommand;
import com.github.shyiko.mysql.binlog.network.protocol.command.DumpBinaryLogGtidCommand;
import com.google.common.io.ByteStreams;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The events of a binlog dump, with verified checksums. A compressed transaction is decompressed
 * while it arrives, and its events are returned in its place. One thread owns a reader.
 */
final class BinlogReader implements AutoCloseable {
  static final int QUERY = 2;
  static final int STOP = 3;
  static final int ROTATE = 4;
  static final int INTVAR = 5;
  static final int RAND = 13;
  static final int USER_VAR = 14;
  static final int FORMAT_DESCRIPTION = 15;
  static final int XID = 16;
  static final int TABLE_MAP = 19;
  static final int INCIDENT = 26;
  static final int HEARTBEAT = 27;
  static final int IGNORABLE = 28;
  static final int ROWS_QUERY = 29;
  static final int WRITE_ROWS = 30;
  static final int UPDATE_ROWS = 31;
  static final int DELETE_ROWS = 32;
  static final int GTID = 33;
  static final int ANONYMOUS_GTID = 34;
  static final int PREVIOUS_GTIDS = 35;
  static final int VIEW_CHANGE = 37;
  static final int XA_PREPARE = 38;
  static final int PARTIAL_UPDATE_ROWS = 39;
  static final int TRANSACTION_PAYLOAD = 40;
  static final int HEARTBEAT_V2 = 41;
  static final int GTID_TAGGED = 42;

  /** Ends a dump that does not wait for new events. It is no type of MySQL's. */
  static final int END_OF_LOG = -1;

  static final int HEARTBEAT_MILLIS = 1_000;
  static final int HEADER_BYTES = 19;
  static final int CHECKSUM_BYTES = 4;

  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int FIRST_EVENT_OFFSET = 4;
  private static final int TYPE_OFFSET = 4;
  private static final int SIZE_OFFSET = 9;
  private static final int END_POSITION_OFFSET = 13;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int COMPRESSION_TYPE_FIELD = 2;

  /** The server ends a dump of this id at the end of the log. */
  private static final long NON_BLOCKING_SERVER_ID = 0;

  /** It need not be unique, because the server tells readers apart by their UUIDs. */
  private static final long BLOCKING_SERVER_ID = 0x736E6170;

  /** A binlog file. Its creation time distinguishes it from a restored server's of equal name. */
  record LogFile(
      @JsonProperty("server_uuid") String serverUuid,
      @JsonProperty("name") String name,
      @JsonProperty("creation_seconds") long creationSeconds) {}

  private final MySqlConnection connection;
  private final String serverUuid;
  private final PacketInput packets;
  private final CRC32 checksum = new CRC32();
  private final InputStream checkedInput;
  private final ByteBuffer header =
      ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteBuffer buffer =
      ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private @Nullable PushbackInputStream payload;
  private ByteBuffer body = buffer;
  private boolean isTruncated;
  private boolean hasChecksums = true;
  private String nextFileName = "";
  private LogFile file;
  private long fileOffset;

  private BinlogReader(MySqlConnection connection, Command command) throws IOException {
    this.connection = connection;
    serverUuid = connection.queryValue("SELECT @@server_uuid");
    file = new LogFile(serverUuid, "", 0);
    // MySQL 8.0.26 renamed these variables.
    connection.executeSql(
        """
        SET @source_binlog_checksum = 'CRC32', @master_binlog_checksum = 'CRC32',
          @source_heartbeat_period = %1$d, @master_heartbeat_period = %1$d,
          @replica_uuid = '%2$s', @slave_uuid = '%2$s'\
        """
            .formatted(HEARTBEAT_MILLIS * 1_000_000L, UUID.randomUUID()));
    packets = connection.startDump(command, TIMEOUT_MILLIS);
    checkedInput = new CheckedInputStream(packets, checksum);
  }

  /** Reads all transactions outside {@code excluded}, and then waits for new ones. */
  static BinlogReader followLog(MySqlConnection connection, GtidSet excluded) throws IOException {
    return new BinlogReader(
        connection,
        new DumpBinaryLogGtidCommand(BLOCKING_SERVER_ID, "", FIRST_EVENT_OFFSET, excluded));
  }

  /** Reads all transactions outside {@code excluded}, and then returns {@link #END_OF_LOG}. */
  static BinlogReader scanLog(MySqlConnection connection, GtidSet excluded) throws IOException {
    return new BinlogReader(
        connection,
        new DumpBinaryLogGtidCommand(NON_BLOCKING_SERVER_ID, "", FIRST_EVENT_OFFSET, excluded));
  }

  /** Reads the identity of an existing file, and closes {@code connection}. */
  static LogFile identifyFile(MySqlConnection connection, String name) throws IOException {
    try (BinlogReader reader =
        new BinlogReader(
            connection,
            new DumpBinaryLogCommand(NON_BLOCKING_SERVER_ID, name, FIRST_EVENT_OFFSET))) {
      while (reader.readEvent() == ROTATE) {
        // The file's first event follows the one that names it.
      }
      return reader.file;
    }
  }

  static SourceStoppedException createMissingGtidError() {
    return new SourceStoppedException(
        "the binlog has a transaction without a GTID; keep gtid_mode=ON");
  }

  /** Returns whether an event begins to arrive in time. Throws if the heartbeats have ceased. */
  boolean awaitEvent(long timeoutMillis) throws IOException {
    if (payload != null || packets.awaitData(timeoutMillis)) {
      return true;
    }
    if (packets.getIdleMillis() > TIMEOUT_MILLIS) {
      throw new SocketTimeoutException("MySQL sent no heartbeat for " + TIMEOUT_MILLIS + " ms");
    }
    return false;
  }

  /** Reads the next event, and returns its type. */
  int readEvent() throws IOException {
    if (payload != null) {
      return readCompressedEvent(payload);
    }
    packets.startMessage();
    int marker = packets.read();
    if (marker == MySqlConnection.ERROR_MARKER) {
      IOException error = MySqlConnection.parseError(packets.readRemaining());
      // All failures of a dump share one error code.
      if (String.valueOf(error.getMessage()).startsWith("Cannot replicate anonymous transaction")) {
        throw createMissingGtidError();
      }
      throw error;
    }
    if (marker == MySqlConnection.EOF_MARKER) {
      return END_OF_LOG;
    }
    checksum.reset();
    int type = readHeader(checkedInput);
    fileOffset = Integer.toUnsignedLong(header.getInt(END_POSITION_OFFSET));
    if (type == FORMAT_DESCRIPTION) {
      // It always ends with the algorithm of its file and room for a checksum.
      readBody(packets, getBodySize());
      hasChecksums = body.get(body.limit() - CHECKSUM_BYTES - 1) != 0;
      file = new LogFile(serverUuid, nextFileName, Integer.toUnsignedLong(header.getInt(0)));
      return type;
    }
    long size = getBodySize() - (hasChecksums ? CHECKSUM_BYTES : 0);
    if (type == TRANSACTION_PAYLOAD) {
      payload = openPayload(ByteStreams.limit(checkedInput, size));
      return readCompressedEvent(payload);
    }
    readBody(checkedInput, size);
    verifyChecksum();
    if (type == ROTATE) {
      Buffers.skipBytes(body, Long.BYTES);
      nextFileName = Buffers.readString(body, body.remaining());
    }
    return type;
  }

  /** Returns the event after its header, valid until the next one is read. */
  ByteBuffer getBody() {
    if (isTruncated) {
      throw PacketInput.createSizeError();
    }
    return body;
  }

  /** Like {@link #getBody}, but of an oversized event it returns the first kilobytes. */
  ByteBuffer getBodyPrefix() {
    return body;
  }

  LogFile getFile() {
    return file;
  }

  /** Returns the end of the last event in its file, modulo 4 GiB. */
  long getFileOffset() {
    return fileOffset;
  }

  long getIdleMillis() {
    return packets.getIdleMillis();
  }

  @Override
  public void close() {
    connection.close();
    try {
      if (payload != null) {
        payload.close();
      }
    } catch (IOException ignored) {
      // This only frees the decompressor's native memory.
    }
  }

  private PushbackInputStream openPayload(InputStream input) throws IOException {
    // Each field is a type, a length and a value. The first two are below 251, hence single bytes.
    for (int field = input.read(); field > 0; field = input.read()) {
      byte[] value = input.readNBytes(input.read());
      if (field == COMPRESSION_TYPE_FIELD && value[0] != 0) {
        throw new SourceStoppedException(
            "the binlog has a transaction that is not compressed with zstd; set"
                + " binlog_transaction_compression=OFF");
      }
    }
    return new PushbackInputStream(
        new BufferedInputStream(new ZstdInputStreamNoFinalizer(input), BUFFER_BYTES));
  }

  /** The checksum of the payload is verified before its last event, the commit, is returned. */
  private int readCompressedEvent(PushbackInputStream input) throws IOException {
    int type = readHeader(input);
    readBody(input, getBodySize());
    int nextByte = input.read();
    if (nextByte >= 0) {
      input.unread(nextByte);
    } else {
      payload = null;
      input.close();
      verifyChecksum();
    }
    return type;
  }

  private int readHeader(InputStream input) throws IOException {
    ByteStreams.readFully(input, header.array());
    return header.get(TYPE_OFFSET) & 0xFF;
  }

  private long getBodySize() {
    return Integer.toUnsignedLong(header.getInt(SIZE_OFFSET)) - HEADER_BYTES;
  }

  private void readBody(InputStream input, long size) throws IOException {
    isTruncated = size > PacketInput.MAX_MESSAGE_BYTES;
    int length = isTruncated ? BUFFER_BYTES : (int) size;
    body =
        length <= BUFFER_BYTES
            ? buffer.clear().limit(length)
            : ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    ByteStreams.readFully(input, body.array(), 0, length);
    if (isTruncated) {
      ByteStreams.limit(input, size - length).transferTo(OutputStream.nullOutputStream());
    }
  }

  private void verifyChecksum() throws IOException {
    if (hasChecksums) {
      long expected = 0;
      for (int i = 0; i < CHECKSUM_BYTES; i++) {
        expected |= (long) packets.read() << (i * Byte.SIZE);
      }
      if (expected != checksum.getValue()) {
        throw new IOException(
            "the event before offset %d of %s has a wrong checksum"
                .formatted(fileOffset, file.name()));
      }
    }
    packets.skipMessage();
  }
}
