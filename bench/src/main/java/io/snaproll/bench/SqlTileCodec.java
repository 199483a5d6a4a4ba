package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tiles over snaproll's PostgreSQL port, with values in text format. Sessions share connections, so
 * each tile is preceded by a SET of its session's token, in the same round trip.
 */
final class SqlTileCodec implements TileCodec {
  /** The distance from a node's HTTP port. */
  static final int PORT_OFFSET = 2;

  private static final int TEXT_FORMAT = 0;
  private static final String TOKEN_STATEMENT = "token";
  private static final String SET_TOKEN = "SET snaproll.min_snapshot = ";
  private static final String SNAPSHOT_PARAMETER = "snaproll.snapshot_id\0";
  private static final Map<String, Integer> STATUSES_BY_SQL_STATE =
      Map.of("53000", 429, "55000", 503);

  private final boolean prepares;
  private final ByteBuf response = Unpooled.buffer();
  private final PostgresMessages.Handler handler = this::handleMessage;
  private final List<List<Object>> sampledRows = new ArrayList<>();
  private @Nullable Tile tile;
  private @Nullable String error;
  private boolean isSampled;
  private long snapshotId = -1;
  private int pendingReadyMessageCount;

  SqlTileCodec(boolean prepares) {
    this.prepares = prepares;
  }

  @Override
  public void writeRequest(TileQuery query, ByteBuf output) {
    Tile tile = query.tiles().getFirst();
    if (this.tile == null) {
      writeStartup(output);
    }
    this.tile = tile;
    this.isSampled = query.isSampled();
    error = null;
    response.clear();
    sampledRows.clear();
    List<String> values = listValues(tile);
    if (prepares) {
      writeExecution(TOKEN_STATEMENT, List.of(Long.toString(query.minSnapshotId())), output);
      writeExecution(tile.type().name(), values, output);
      PostgresMessages.writeSync(output);
    } else {
      String select = formatQuery(tile.type(), index -> "'" + values.get(index) + "'");
      PostgresMessages.writeQuery(SET_TOKEN + query.minSnapshotId() + "; " + select, output);
    }
    pendingReadyMessageCount++;
  }

  private void writeStartup(ByteBuf output) {
    PostgresMessages.writeStartup(output, "user", "bench");
    pendingReadyMessageCount++;
    if (prepares) {
      PostgresMessages.writeParse(TOKEN_STATEMENT, SET_TOKEN + "$1", 0, 0, output);
      for (TileType type : TileType.STANDARD) {
        PostgresMessages.writeParse(
            type.name(), formatQuery(type, index -> "$" + (index + 1)), 0, 0, output);
      }
    }
  }

  /** Returns the first day, the last day, and then the sellers or the currency. */
  private static List<String> listValues(Tile tile) {
    List<String> values = new ArrayList<>();
    values.add(LocalDate.ofEpochDay(tile.firstDay()).toString());
    values.add(LocalDate.ofEpochDay(tile.lastDay()).toString());
    for (int sellerId : tile.sellerIds()) {
      values.add(Integer.toString(sellerId));
    }
    if (tile.type() == TileType.TOP_SELLERS) {
      values.add(Marketplace.CURRENCIES.get(tile.currency()));
    }
    return values;
  }

  private static String formatQuery(TileType type, IntFunction<String> valueFormatter) {
    StringJoiner columns = new StringJoiner(", ");
    type.getGroupBy().forEach(dimension -> columns.add(dimension.getColumnName()));
    StringJoiner sellers = new StringJoiner(", ", " AND seller_id IN (", ")").setEmptyValue("");
    for (int index = 0; index < type.sellerCount; index++) {
      sellers.add(valueFormatter.apply(2 + index));
    }
    boolean isTop = type == TileType.TOP_SELLERS;
    return "SELECT "
        + columns
        + ", SUM(order_count), SUM(gross_cents), SUM(refund_cents), SUM(net_cents) AS net FROM "
        + Tile.VIEW_NAME
        + " WHERE day BETWEEN "
        + valueFormatter.apply(0)
        + " AND "
        + valueFormatter.apply(1)
        + (isTop ? " AND currency = " + valueFormatter.apply(2) : sellers)
        + " GROUP BY "
        + columns
        + " ORDER BY "
        + (isTop ? "net DESC, seller_id LIMIT " + Tile.TOP_SELLER_COUNT : columns);
  }

  private static void writeExecution(String statementName, List<String> values, ByteBuf output) {
    int lengthIndex = PostgresMessages.startBind(statementName, TEXT_FORMAT, values.size(), output);
    for (String value : values) {
      output.writeInt(value.length()).writeCharSequence(value, US_ASCII);
    }
    PostgresMessages.endBindAndExecute(lengthIndex, TEXT_FORMAT, output);
  }

  @Override
  public boolean readResponse(ByteBuf bytes) {
    PostgresMessages.readMessages(response.writeBytes(bytes), handler);
    return pendingReadyMessageCount == 0;
  }

  private void handleMessage(byte type, ByteBuf content, int length) {
    if (type == 'D' && isSampled) {
      sampledRows.add(readRow(content));
    } else if (type == 'Z') {
      pendingReadyMessageCount--;
    } else if (type == 'E') {
      error = content.readString(length, UTF_8);
    } else if (type == 'S') {
      String parameter = content.readString(length - 1, UTF_8);
      if (parameter.startsWith(SNAPSHOT_PARAMETER)) {
        snapshotId = Long.parseLong(parameter.substring(SNAPSHOT_PARAMETER.length()));
      }
    }
  }

  private List<Object> readRow(ByteBuf content) {
    List<Dimension> groupBy = requireNonNull(tile).type().getGroupBy();
    List<Object> row = new ArrayList<>();
    for (int index = 0, count = content.readShort(); index < count; index++) {
      String text = content.readString(content.readInt(), UTF_8);
      boolean isNumber = index >= groupBy.size() || groupBy.get(index) == Dimension.SELLER;
      row.add(isNumber ? Long.valueOf(text) : text);
    }
    return row;
  }

  @Override
  public int getStatus() {
    if (error == null) {
      return 200;
    }
    int start = error.indexOf("\0C") + 2;
    return STATUSES_BY_SQL_STATE.getOrDefault(
        error.substring(start, error.indexOf('\0', start)), 500);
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
    return error != null
        ? error.replace('\0', ' ').getBytes(UTF_8)
        : Model.encodeAnswer(snapshotId, requireNonNull(tile).type().getGroupBy(), sampledRows);
  }
}
