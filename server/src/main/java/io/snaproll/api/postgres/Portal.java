package io.snaproll.api.postgres;

import static io.snaproll.query.execute.ResultRows.NO_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import io.snaproll.change.DimensionValue;
import io.snaproll.sql.EncodedRows;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.Result;
import io.snaproll.sql.ResultColumn;
import io.snaproll.sql.Session;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and then the position in its result. Owned by an event loop. */
final class Portal {
  private final Prepared statement;
  private final List<ResultColumn> columns;
  private final List<@Nullable Object> parameters;
  private final SqlType[] types;
  private final boolean[] isBinary;
  private final SessionZone parseZone;
  private final SessionZone bindZone;
  private @Nullable Result result;
  private SessionZone zone = SessionZone.UTC;
  private int nextRow;
  private boolean isClosed;

  /** {@code isBinary} has the format of each column. */
  Portal(
      Prepared statement,
      List<ResultColumn> columns,
      List<@Nullable Object> parameters,
      boolean[] isBinary,
      SessionZone parseZone,
      SessionZone bindZone) {
    this.parseZone = parseZone;
    this.bindZone = bindZone;
    this.statement = statement;
    this.columns = columns;
    this.parameters = parameters;
    this.isBinary = isBinary;
    types = new SqlType[isBinary.length];
    for (int i = 0; i < types.length; i++) {
      types[i] = columns.get(i).type();
    }
  }

  /** Writes RowDescription, or NoData if there are no columns. */
  static void describe(List<ResultColumn> columns, boolean[] isBinary, MessageWriter writer) {
    if (columns.isEmpty()) {
      writer.begin('n').end();
      return;
    }
    writer.begin('T').writeShort(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      EngineConnection.Field field = columns.get(i).field();
      // It belongs to no table.
      writer.writeString(field.name()).writeInt(0).writeShort(0).writeInt(field.typeOid());
      writer
          .writeShort(field.typeLength())
          .writeInt(field.typeModifier())
          .writeShort(isBinary[i] ? 1 : 0);
    }
    writer.end();
  }

  void describe(MessageWriter writer) {
    describe(columns, isBinary, writer);
  }

  /**
   * Executes the statement unless an earlier call has. The result has more than {@code rowCount}
   * rows that are not yet sent, or all its rows. A {@code rowCount} of 0 stands for all.
   */
  CompletableFuture<Result> execute(Session session, int rowCount) {
    long minRowCount = rowCount > 0 ? nextRow + 1L + rowCount : Long.MAX_VALUE;
    return start(session, rowCount > 0).thenCompose(rows -> session.readRows(rows, minRowCount));
  }

  private CompletableFuture<Result> start(Session session, boolean isPaged) {
    if (result != null) {
      return completedFuture(result);
    }
    zone = session.getZone();
    // PostgreSQL decodes parameters at Bind, but the engine gets them only now.
    if (!parameters.isEmpty()
        && statement.readsParametersInZone()
        && !zone.name().equals(bindZone.name())) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the portal's parameters were bound in TimeZone=%s, and the session now has TimeZone=%s; bind them again"
              .formatted(bindZone.name(), zone.name()));
    }
    return session
        .execute(statement, parameters, isBinary, parseZone, isPaged)
        .thenApply(this::keepResult);
  }

  boolean isPendingSelect() {
    return result == null && statement.isSelect();
  }

  boolean isCopy() {
    return statement.isCopy();
  }

  /** Writes CopyOutResponse. The binary format starts with a signature, which is not UTF-8. */
  void startCopy(EncodedRows rows, MessageWriter writer) {
    boolean isText = rows.rowCount() == 0 || Utf8.isWellFormed(rows.findBody(0));
    writer.writeCopyResponse('H', !isText, statement.getCopiedColumnCount());
  }

  Prepared statement() {
    return statement;
  }

  boolean hasColumns() {
    return !columns.isEmpty();
  }

  int nextRow() {
    return nextRow;
  }

  /** Returns the number of rows that were skipped. */
  int skipRows(RowSet rows, int maxRowCount) {
    int rowCount = Math.min(maxRowCount, rows.rowCount() - nextRow);
    nextRow += rowCount;
    return rowCount;
  }

  /** Writes DataRow messages until {@code endRow} or until the writer is full. */
  void writeRows(RowSet rows, int endRow, MessageWriter writer) {
    for (; nextRow < endRow && !writer.isFull(); nextRow++) {
      byte[] body = rows.findBody(nextRow);
      if (body != null) {
        writer.begin(statement.isCopy() ? 'd' : 'D').writeBytes(body).end();
        continue;
      }
      writer.begin('D').writeShort(types.length);
      for (int column = 0; column < types.length; column++) {
        long number = rows.getLong(nextRow, column);
        if (number != NO_LONG) {
          writeLong(number, types[column], isBinary[column], writer);
        } else {
          writeValue(rows.getValue(nextRow, column), types[column], isBinary[column], writer);
        }
      }
      writer.end();
    }
  }

  void close() {
    isClosed = true;
    if (result != null) {
      result.release();
    }
  }

  private Result keepResult(Result executed) {
    result = executed;
    if (isClosed) {
      executed.release();
    }
    return executed;
  }

  private void writeValue(
      @Nullable Object value, SqlType type, boolean isBinary, MessageWriter writer) {
    switch (value) {
      case null -> writer.writeInt(-1);
      case DimensionValue text -> {
        Result.checkRowLength(writer.getMessageLength() + (long) text.text().length);
        writer.writeField(text.text());
      }
      case Long number -> writeLong(number, type, isBinary, writer);
      case Boolean flag ->
          writer.writeInt(1).writeByte(isBinary ? (flag ? 1 : 0) : (flag ? 't' : 'f'));
      case BigDecimal number when isBinary -> BinaryNumeric.write(number, writer);
      default -> writer.writeField(Values.format(type, value).getBytes(US_ASCII));
    }
  }

  private void writeLong(long value, SqlType type, boolean isBinary, MessageWriter writer) {
    if (!isBinary) {
      if (type.isNumeric()) {
        writer.writeIntegerField(value);
      } else if (type == SqlType.DATE) {
        writer.writeDateField(value);
      } else {
        writer.writeField(Values.format(type, value, zone).getBytes(US_ASCII));
      }
      return;
    }
    switch (type) {
      case NUMERIC -> BinaryNumeric.write(value, writer);
      case SMALLINT -> writer.writeInt(Short.BYTES).writeShort((int) value);
      case INTEGER -> writer.writeInt(Integer.BYTES).writeInt((int) value);
      case DATE ->
          writer.writeInt(Integer.BYTES).writeInt((int) (value - Times.POSTGRES_EPOCH_DAY));
      case TIMESTAMP, TIMESTAMPTZ ->
          writer.writeInt(Long.BYTES).writeLong(value - Times.POSTGRES_EPOCH_MICROS);
      case DOUBLE -> writer.writeInt(Long.BYTES).writeLong(Floats.toBits(value));
      default -> writer.writeInt(Long.BYTES).writeLong(value);
    }
  }
}
