package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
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
  private static final int INTEGER_TYPE_OID = 23;
  private static final int BINARY_FORMAT = 1;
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
  public void writeRequest(TileQuery query, ByteBuf output) {
    Tile tile = query.tiles().getFirst();
    if (this.tile == null) {
      writeStartup(output);
    }
    this.tile = tile;
    this.isSampled = query.isSampled();
    snapshotId = query.minSnapshotId();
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
    PostgresMessages.writeSync(output);
    pendingReadyMessageCount++;
  }

  /** The server trusts local connections, so nothing needs to wait for its greeting. */
  private void writeStartup(ByteBuf output) {
    PostgresMessages.writeStartup(
        output, "user", PostgresProcess.USER, "default_transaction_isolation", "repeatable read");
    pendingReadyMessageCount++;
    PostgresMessages.writeParse(
        SNAPSHOT_STATEMENT, PostgresQueries.SNAPSHOT_QUERY, 0, INTEGER_TYPE_OID, output);
    for (TileType type : TileType.STANDARD) {
      String query = PostgresQueries.formatQuery(type, isTopPrecomputed);
      int parameterCount = PostgresQueries.FIXED_PARAMETER_COUNT + type.sellerCount;
      PostgresMessages.writeParse(type.name(), query, parameterCount, INTEGER_TYPE_OID, output);
    }
  }

  private static void writeExecution(String statementName, int[] parameters, ByteBuf output) {
    int lengthIndex =
        PostgresMessages.startBind(statementName, BINARY_FORMAT, parameters.length, output);
    for (int parameter : parameters) {
      output.writeInt(Integer.BYTES).writeInt(parameter);
    }
    PostgresMessages.endBindAndExecute(lengthIndex, BINARY_FORMAT, output);
  }

  @Override
  public boolean readResponse(ByteBuf bytes) {
    PostgresMessages.readMessages(response.writeBytes(bytes), this::handleMessage);
    if (pendingReadyMessageCount == 0 && isSampled) {
      snapshotId = sampledRows.removeLast()[0];
    }
    return pendingReadyMessageCount == 0;
  }

  private void handleMessage(byte type, ByteBuf content, int length) {
    if (type == 'E') {
      throw new RunFailedException(
          "PostgreSQL failed %s: %s"
              .formatted(
                  requireNonNull(tile).formatTarget(),
                  content.readString(length, UTF_8).replace('\0', ' ')));
    } else if (type == 'Z') {
      pendingReadyMessageCount--;
    } else if (type == 'D' && isSampled) {
      sampledRows.add(readRow(content));
    }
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
