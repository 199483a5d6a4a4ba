package io.snaproll.ingest.parse;

import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Parses and validates the body of an ingestion request. It returns all the rows or none, and every
 * returned row can be merged and evaluated by every view without an error. Thread-safe.
 */
public final class EventParser {
  public static final int MAX_ROW_COUNT = 1_000_000;

  /** The longest VARCHAR value, in UTF-8 bytes. */
  public static final int MAX_STRING_BYTES = 65_535;

  private final Schema schema;
  private final WorkLimits limits;
  private final ParseOptions options;

  /** Creates a parser for input whose size its source bounds. */
  public EventParser(Schema schema) {
    this(schema, WorkLimits.NONE);
  }

  /** Creates a parser that reserves the rows that it returns from {@code limits}. */
  public EventParser(Schema schema, WorkLimits limits) {
    this(schema, limits, ParseOptions.DEFAULT);
  }

  public EventParser(Schema schema, WorkLimits limits, ParseOptions options) {
    this.options = options;
    this.schema = schema;
    this.limits = limits;
  }

  /**
   * Returns one batch for each table that has rows, in order of first appearance, with the rows in
   * request order. Exceptions of {@code body} pass through.
   *
   * @param table the table of all rows, or null if each row names its own in {@code _table}
   * @throws RequestException INVALID_REQUEST for an invalid row, TOO_LARGE for too many rows
   */
  public List<RowBatch> parse(InputStream body, EventFormat format, @Nullable Table table)
      throws IOException {
    return parse(body, format, table, _ -> {});
  }

  /** Also passes the line number of each row to {@code lineListener}. */
  public List<RowBatch> parse(
      InputStream body, EventFormat format, @Nullable Table table, LongConsumer lineListener)
      throws IOException {
    return readRows(body, format, table, options, lineListener).finishBatches();
  }

  /**
   * Counts the rows of a body without keeping them, or checking them against constraints and views.
   */
  public int countRows(InputStream body, EventFormat format, @Nullable Table table)
      throws IOException {
    return readRows(body, format, table, ParseOptions.COUNT_ONLY, _ -> {}).getRowCount();
  }

  private RequestRows readRows(
      InputStream body,
      EventFormat format,
      @Nullable Table table,
      ParseOptions rowOptions,
      LongConsumer lineListener)
      throws IOException {
    RequestRows rows = new RequestRows(schema, limits, rowOptions, lineListener);
    InputStream text;
    try {
      text = Utf8Input.open(body);
    } catch (IllegalArgumentException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
    switch (format) {
      case JSON_LINES -> ScanningJsonReader.read(text, rows, table);
      case CSV -> {
        if (table == null) {
          throw RequestException.invalid(
              "CSV holds the rows of one table; send it to /v1/tables/TABLE/events");
        }
        CsvRowSink.readRequest(text, rows, table, rowOptions.checksTotals());
      }
    }
    return rows;
  }

  /** Omits Jackson's advice on its features, which a user cannot set. */
  public static String describeJsonError(JacksonException failure) {
    return "invalid JSON: "
        + failure
            .getOriginalMessage()
            .replaceFirst(
                "Non-standard token ('[^']*').*",
                "$1 is not a number; write null for a missing value")
            .replaceFirst(
                "(: enable `| \\(not recognized as one since| \\(consider enabling|, from `Stream|:"
                    + " not allowed when `).*",
                "");
  }

  static RequestException createRowError(long lineNumber, @Nullable String reason) {
    return RequestException.invalid("line " + lineNumber + ": " + reason);
  }
}
