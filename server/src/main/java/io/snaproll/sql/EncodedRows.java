package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.value.RowSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of the engine's DataRow or CopyData messages. One thread adds them; afterwards it is
 * immutable.
 */
public final class EncodedRows implements RowSet {
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final List<byte[]> bodies = new ArrayList<>();

  private String commandTag = "";

  /** Adds a row of one column of type text, whose two formats are equal. */
  void addTextRow(String text, WorkLimits limits) {
    byte[] bytes = text.getBytes(UTF_8);
    addRow(Unpooled.buffer().writeShort(1).writeInt(bytes.length).writeBytes(bytes), limits);
  }

  void setCommandTag(String tag) {
    commandTag = tag;
  }

  public String getCommandTag() {
    return commandTag;
  }

  void addRow(ByteBuf body, WorkLimits limits) {
    limits.reserve(body.readableBytes() + ROW_OVERHEAD_BYTES);
    bodies.add(ByteBufUtil.getBytes(body));
  }

  @Override
  public byte[] findBody(int row) {
    return bodies.get(row);
  }

  @Override
  public int rowCount() {
    return bodies.size();
  }

  /** Returns PostgreSQL's text of a value, for columns that were requested as text. */
  @Override
  public @Nullable String getValue(int row, int column) {
    ByteBuf body = Unpooled.wrappedBuffer(findBody(row)).skipBytes(Short.BYTES);
    for (int i = 0; i < column; i++) {
      body.skipBytes(Math.max(0, body.readInt()));
    }
    int length = body.readInt();
    return length < 0 ? null : body.readString(length, UTF_8);
  }
}
