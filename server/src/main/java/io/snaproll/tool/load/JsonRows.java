package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.Json;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.StrictUtf8Reader;
import io.snaproll.tool.load.TargetColumn.Notation;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * The rows of a JSON file: a sequence or an array of objects, or pandas' one object of columns,
 * which alone is held in memory. One thread uses it.
 */
final class JsonRows implements SourceRows {
  private static final int MAX_COLUMN_VALUE_COUNT = 2_000_000;

  private record Value(JsonToken token, String text) {}

  private final InputStream input;
  private final JsonParser parser;
  private final ColumnMapping mapping;
  private final LongSupplier storedBytes;
  private final boolean hasColumnObjects;
  private Iterator<@Nullable Value[]> bufferedRows = Collections.emptyIterator();
  private @Nullable Value[] values;
  private long lineNumber;

  /** {@code prefix} is the start of the text. */
  JsonRows(InputStream utf8, String prefix, ColumnMapping mapping, LongSupplier storedBytes) {
    this.mapping = mapping;
    this.storedBytes = storedBytes;
    input = utf8;
    parser = Json.MAPPER.createParser(new StrictUtf8Reader(utf8));
    values = new Value[mapping.getTargets().size()];
    hasColumnObjects = prefix.matches("(?s)\\s*\\{\\s*\"[^\"]*\"\\s*:\\s*\\{\\s*\"\\d+\".*");
  }

  @Override
  public boolean hasColumn(TargetColumn target) {
    return values[target.getIndex()] != null;
  }

  @Override
  public boolean advanceRow() throws IOException {
    try {
      while (!bufferedRows.hasNext()) {
        JsonToken token = parser.nextToken();
        if (token == null) {
          return false;
        }
        lineNumber = parser.currentTokenLocation().getLineNr();
        if (token == JsonToken.START_OBJECT && hasColumnObjects) {
          readColumns();
        } else if (token == JsonToken.START_OBJECT) {
          Arrays.fill(values, null);
          for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            readValue(mapping.findTargets(name), values);
          }
          return true;
        } else if (token.isScalarValue()) {
          throw new IllegalArgumentException("expected a JSON object for each row");
        }
      }
      values = bufferedRows.next();
      lineNumber++;
      return true;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (UnexpectedEndOfInputException _) {
      throw createError("the JSON object or array is not closed");
    } catch (JacksonException e) {
      throw createError(EventParser.describeJsonError(e));
    } catch (IllegalArgumentException e) {
      throw createError(e.getMessage());
    }
  }

  private void readColumns() {
    Map<String, @Nullable Value[]> rowsByIndex = new LinkedHashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected an object of values for column " + name);
      }
      for (String index = parser.nextName(); index != null; index = parser.nextName()) {
        if ((long) rowsByIndex.size() * values.length > MAX_COLUMN_VALUE_COUNT) {
          throw new IllegalArgumentException(
              "an object of columns holds at most %d values; save the file with orient='records'"
                  .formatted(MAX_COLUMN_VALUE_COUNT));
        }
        readValue(
            mapping.findTargets(name),
            rowsByIndex.computeIfAbsent(index, _ -> new Value[values.length]));
      }
    }
    bufferedRows = rowsByIndex.values().iterator();
    lineNumber = 0;
  }

  private void readValue(List<TargetColumn> targets, @Nullable Value[] row) {
    JsonToken token = parser.nextToken();
    for (TargetColumn target : targets) {
      target.checkUnclaimed(row[target.getIndex()] != null);
      if (!token.isScalarValue()) {
        throw target.createValueError(parser.getString(), "it has a nested type");
      }
      row[target.getIndex()] = new Value(token, parser.getString());
    }
    parser.skipChildren();
  }

  private IllegalArgumentException createError(@Nullable String reason) {
    return new IllegalArgumentException(
        "line " + parser.currentLocation().getLineNr() + ": " + reason);
  }

  @Override
  public boolean isJson() {
    return true;
  }

  /** A value that no option changes keeps its JSON type, which the node checks. */
  @Override
  public void writeField(TargetColumn target, ByteWriter json) {
    Value value = requireNonNull(values[target.getIndex()]);
    boolean isString = value.token == JsonToken.VALUE_STRING;
    String text =
        target.mapValue(
            value.token == JsonToken.VALUE_NULL ? null : value.text,
            isString ? Notation.LOCAL : Notation.STANDARD);
    if (text == null) {
      return;
    }
    if (isString || !text.equals(value.text)) {
      writeText(text, json);
    } else {
      json.writeRaw(text.getBytes(US_ASCII), 0, text.length());
    }
  }

  @Override
  public void writeText(String text, ByteWriter json) {
    // It throws for an unpaired surrogate.
    var _ = Utf8.encodedLength(text);
    byte[] escaped = JsonStringEncoder.getInstance().quoteAsUTF8(text);
    json.writeByte('"');
    json.writeRaw(escaped, 0, escaped.length);
    json.writeByte('"');
  }

  @Override
  public String getLocationUnit() {
    return hasColumnObjects ? "row" : "line";
  }

  @Override
  public long getLocation() {
    return lineNumber;
  }

  @Override
  public long getFileOffset() {
    return storedBytes.getAsLong();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
