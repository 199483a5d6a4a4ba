package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tiles over PostgreSQL's extended query protocol: prepared statements, binary values and one round
 * trip. JDBC blocks a thread for each connection, which would cost PostgreSQL the wake-ups that the
 * other servers are spared.
 *
 * <p>Only a sampled tile also reads the snapshot id, in the same repeatable-read transaction. The
 * others report their session's token, since one server never answers from an older state.
 */
final class PostgresTileCodec implements TileCodec {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int INTEGER_TYPE_OID = 23;
  private static final int BINARY_FORMAT = 1;
  private static final int HEADER_LENGTH = 1 + Integer.BYTES;
  private static final String SNAPSHOT_STATEMENT = "snapshot";

  private final boolean isTopPrecomputed;
  private final ByteBuf response = Unpooled.buffer();
  private final List<long[]> sampledRows = new ArrayList<>();
  private @Nullable Tile tile;
  private boolean isSampled;
  private long snapshotId;
  private int pendingReadyMessageCount;

  PostgresTileCodec(boolean isTopPrecomputed) {
    this.isTopPrecomputed = isTopPrecomputed;
  }

  @Override
  public void writeRequest(Tile tile, long minSnapshotId, boolean isSampled, ByteBuf output) {
    if (this.tile == null) {
      writeStartup(output);
    }
    this.tile = tile;
    this.isSampled = isSampled;
    snapshotId = minSnapshotId;
    response.clear();
    sampledRows.clear();
    int[] parameters = new int[PostgresQueries.FIXED_PARAMETER_COUNT + tile.sellerIds().length];
    parameters[0] = tile.firstDay();
    parameters[1] = tile.lastDay();
    parameters[2] = tile.currency();
    System.arraycopy(
        tile.sellerIds(),
        0,
        parameters,
        PostgresQueries.FIXED_PARAMETER_COUNT,
        tile.sellerIds().length);
    writeExecution(tile.type().name(), parameters, output);
    if (isSampled) {
      writeExecution(SNAPSHOT_STATEMENT, new int[0], output);
    }
    endMessage(startMessage('S', output), output);
    pendingReadyMessageCount++;
  }

  /** The server trusts local connections, so nothing needs to wait for its greeting. */
  private void writeStartup(ByteBuf output) {
    int lengthIndex = output.writerIndex();
    output.writeInt(0).writeInt(PROTOCOL_VERSION);
    Stream.of("user", PostgresProcess.USER, "default_transaction_isolation", "repeatable read", "")
        .forEach(text -> writeString(text, output));
    endMessage(lengthIndex, output);
    pendingReadyMessageCount++;
    writeParse(SNAPSHOT_STATEMENT, PostgresQueries.SNAPSHOT_QUERY, 0, output);
    for (TileType type : TileType.ALL) {
      String query = PostgresQueries.formatQuery(type, isTopPrecomputed);
      writeParse(
          type.name(), query, PostgresQueries.FIXED_PARAMETER_COUNT + type.sellerCount, output);
    }
  }

  private static void writeParse(String name, String query, int parameterCount, ByteBuf output) {
    int lengthIndex = startMessage('P', output);
    writeString(name, output);
    writeString(query, output);
    output.writeShort(parameterCount);
    for (int index = 0; index < parameterCount; index++) {
      output.writeInt(INTEGER_TYPE_OID);
    }
    endMessage(lengthIndex, output);
  }

  /** Writes Bind and Execute for the unnamed portal, without a row limit. */
  private static void writeExecution(String statementName, int[] parameters, ByteBuf output) {
    int lengthIndex = startMessage('B', output);
    writeString("", output);
    writeString(statementName, output);
    output.writeShort(1).writeShort(BINARY_FORMAT).writeShort(parameters.length);
    for (int parameter : parameters) {
      output.writeInt(Integer.BYTES).writeInt(parameter);
    }
    output.writeShort(1).writeShort(BINARY_FORMAT);
    endMessage(lengthIndex, output);
    lengthIndex = startMessage('E', output);
    writeString("", output);
    endMessage(lengthIndex, output.writeInt(0));
  }

  /** Returns the index of the message's length field. */
  private static int startMessage(char type, ByteBuf output) {
    return output.writeByte(type).writeInt(0).writerIndex() - Integer.BYTES;
  }

  private static void endMessage(int lengthIndex, ByteBuf output) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  private static void writeString(String text, ByteBuf output) {
    output.writeCharSequence(text, UTF_8);
    output.writeByte(0);
  }

  @Override
  public boolean readResponse(ByteBuf bytes) {
    response.writeBytes(bytes);
    while (response.readableBytes() >= HEADER_LENGTH) {
      int start = response.readerIndex();
      int end = start + 1 + response.getInt(start + 1);
      if (end > response.writerIndex()) {
        break;
      }
      byte type = response.getByte(start);
      if (type == 'E') {
        String fields =
            response.toString(start + HEADER_LENGTH, end - start - HEADER_LENGTH, UTF_8);
        throw new RunFailedException(
            "PostgreSQL failed %s: %s"
                .formatted(requireNonNull(tile).formatTarget(), fields.replace('\0', ' ')));
      } else if (type == 'Z') {
        pendingReadyMessageCount--;
      } else if (type == 'D' && isSampled) {
        sampledRows.add(readRow(response.skipBytes(HEADER_LENGTH)));
      }
      response.readerIndex(end);
    }
    if (pendingReadyMessageCount == 0 && isSampled) {
      snapshotId = sampledRows.removeLast()[0];
    }
    return pendingReadyMessageCount == 0;
  }

  private static long[] readRow(ByteBuf row) {
    long[] values = new long[row.readShort()];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          switch (row.readInt()) {
            case Short.BYTES -> row.readShort();
            case Integer.BYTES -> row.readInt();
            default -> row.readLong();
          };
    }
    return values;
  }

  @Override
  public int getStatus() {
    return 200;
  }

  @Override
  public long getSnapshotId() {
    return snapshotId;
  }

  @Override
  public int getBodyLength() {
    return response.writerIndex();
  }

  @Override
  public byte[] copyBody() {
    List<Dimension> groupBy = requireNonNull(tile).type().getGroupBy();
    return Model.encodeAnswer(
        snapshotId,
        groupBy,
        sampledRows.stream().map(row -> Dimension.decodeRow(groupBy, row)).toList());
  }
}
