package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client side of the PostgreSQL protocol, on an engine's Unix socket. Unlike a JDBC driver it
 * leaves parameters and rows encoded, so every type reaches the caller as PostgreSQL wrote it. One
 * thread at a time uses it.
 */
public final class EngineConnection implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 3 << Short.SIZE;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final String ASSIGNMENT_PORTAL = "assignment";
  private static final int READ_BYTES = 64 * 1024;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long COMMAND_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long TERMINATION_TIMEOUT_SECONDS = 2;

  /** A field of RowDescription. */
  public record Field(String name, int typeOid, int typeLength, int typeModifier) {
    public Field withName(String otherName) {
      return new Field(otherName, typeOid, typeLength, typeModifier);
    }
  }

  /** What PostgreSQL's parser makes of a statement. */
  public record Description(List<Integer> parameterOids, List<Field> fields, QueryTree tree) {}

  /** The SET statements that precede the Parse of a statement, and its Bind. */
  public record Assignments(String beforeParse, String beforeBind) {}

  /** A statement and its parameters. */
  public record Binding(
      String sql,
      List<Integer> oids,
      List<@Nullable EncodedValue> values,
      @Nullable Assignments assignments) {
    public Binding(String sql, List<Integer> oids, List<@Nullable EncodedValue> values) {
      this(sql, oids, values, null);
    }
  }

  /** Receives each message other than an error. {@code body} is valid during the call. */
  public interface Listener {
    void handleMessage(char type, ByteBuf body);
  }

  private final SocketChannel channel;
  private final Selector selector;
  private final SelectionKey key;
  private final ByteBuf input = Unpooled.buffer(READ_BYTES);
  private final ByteBuf output = Unpooled.buffer();
  private Optional<ProcessHandle> backend = Optional.empty();
  private boolean isIdle;

  EngineConnection(Path directory, String role, String database) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(directory.resolve(".s.PGSQL.5432")));
    selector = Selector.open();
    try {
      key = channel.configureBlocking(false).register(selector, 0);
      output.writeInt(0).writeInt(PROTOCOL_VERSION);
      Stream.of("user", role, "database", database, "").forEach(this::writeString);
      output.setInt(0, output.writerIndex());
      exchange(
          WorkLimits.NONE,
          (type, body) -> backend = type == 'K' ? ProcessHandle.of(body.readInt()) : backend);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Runs statements of the node's own. */
  public void runScript(String sql) throws IOException {
    writeMessage('Q', () -> writeString(sql));
    exchange(WorkLimits.NONE, (_, _) -> {});
  }

  /** Parses one statement; an OID of 0 leaves a parameter's type to be inferred. */
  public Description describe(String sql, List<Integer> declaredOids, WorkLimits limits)
      throws IOException {
    List<Integer> oids = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    List<String> trees = new ArrayList<>();
    // An error rolls the settings back too.
    writeExecution(new Binding("SET debug_print_parse = on", List.of(), List.of()), new boolean[0]);
    writeExecution(
        new Binding("SET client_min_messages = log", List.of(), List.of()), new boolean[0]);
    writeParse(sql, declaredOids);
    writeMessage('D', () -> output.writeByte('S').writeByte(0));
    writeExecution(new Binding("RESET ALL", List.of(), List.of()), new boolean[0]);
    writeMessage('S', () -> {});
    exchange(
        limits,
        (type, body) -> {
          if (type == 'N') {
            Map<Character, String> notice = readErrorFields(body);
            if ("parse tree:".equals(notice.get('M'))) {
              trees.add(notice.getOrDefault('D', ""));
            }
          }
          for (int count = type == 't' || type == 'T' ? body.readUnsignedShort() : 0;
              count > 0;
              count--) {
            if (type == 't') {
              oids.add(body.readInt());
            } else {
              String name = readString(body);
              body.skipBytes(Integer.BYTES + Short.BYTES);
              fields.add(new Field(name, body.readInt(), body.readShort(), body.readInt()));
              body.skipBytes(Short.BYTES);
            }
          }
        });
    return new Description(oids, fields, QueryTree.parse(trees.getFirst(), limits));
  }

  /** Runs one statement; {@code isBinary} has the format of each column, or is empty for text. */
  public void execute(Binding binding, boolean[] isBinary, WorkLimits limits, Listener listener)
      throws IOException {
    writeExecution(binding, isBinary);
    writeMessage('S', () -> {});
    exchange(limits, listener);
  }

  /** Runs a query of the node's own, and returns the text of its values. */
  public List<List<@Nullable String>> queryText(Binding binding, WorkLimits limits)
      throws IOException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    execute(
        binding,
        new boolean[0],
        limits,
        (type, body) -> {
          if (type == 'D') {
            limits.reserve(2L * body.readableBytes());
            List<@Nullable String> row = new ArrayList<>();
            for (int count = body.readUnsignedShort(); count > 0; count--) {
              int length = body.readInt();
              row.add(length < 0 ? null : body.readString(length, UTF_8));
            }
            rows.add(row);
          }
        });
    return rows;
  }

  /** Returns false if an exchange was abandoned, and the backend may still work on it. */
  boolean isIdle() {
    return isIdle;
  }

  /** Unlike a cancel request, this cannot arrive late and end the next caller's statement. */
  void terminateBackend() throws IOException {
    close();
    ProcessHandle process =
        backend.orElseThrow(() -> new IOException("the backend has no process"));
    process.destroy();
    if (process
        .onExit()
        .completeOnTimeout(process, TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()
        .isAlive()) {
      throw new IOException("backend " + process.pid() + " ignores SIGTERM");
    }
  }

  @Override
  public void close() {
    try (channel) {
      selector.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeParse(String sql, List<Integer> oids) {
    writeMessage(
        'P',
        () -> {
          writeString("");
          writeString(sql);
          output.writeShort(oids.size());
          oids.forEach(output::writeInt);
        });
  }

  private void writeExecution(Binding binding, boolean[] isBinary) {
    Assignments assignments = binding.assignments();
    if (assignments != null) {
      writeExecution(new Binding(assignments.beforeParse(), List.of(), List.of()), new boolean[0]);
      // A portal outlives the unnamed statement, which the next Parse replaces.
      writeParse(assignments.beforeBind(), List.of());
      writeBind(ASSIGNMENT_PORTAL, List.of(), new boolean[0]);
    }
    writeParse(binding.sql(), binding.oids());
    if (assignments != null) {
      writeExecute(ASSIGNMENT_PORTAL);
    }
    writeBind("", binding.values(), isBinary);
    writeExecute("");
  }

  private void writeBind(String portal, List<@Nullable EncodedValue> values, boolean[] isBinary) {
    writeMessage(
        'B',
        () -> {
          writeString(portal);
          output.writeByte(0).writeShort(values.size());
          for (EncodedValue value : values) {
            output.writeShort(value != null && value.isBinary() ? 1 : 0);
          }
          output.writeShort(values.size());
          for (EncodedValue value : values) {
            if (value == null) {
              output.writeInt(-1);
            } else {
              output.writeInt(value.bytes().remaining()).writeBytes(value.bytes().duplicate());
            }
          }
          output.writeShort(isBinary.length);
          for (boolean isColumnBinary : isBinary) {
            output.writeShort(isColumnBinary ? 1 : 0);
          }
        });
  }

  private void writeExecute(String portal) {
    writeMessage(
        'E',
        () -> {
          writeString(portal);
          output.writeInt(0);
        });
  }

  private void writeMessage(char type, Runnable bodyWriter) {
    int lengthIndex = output.writeByte(type).writerIndex();
    output.writeInt(0);
    bodyWriter.run();
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  private void writeString(String text) {
    isIdle = false;
    if (text.indexOf('\0') >= 0) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError("SQL cannot contain U+0000");
    }
    output.writeBytes(text.getBytes(UTF_8)).writeByte(0);
  }

  /** Sends the written messages, and reads up to ReadyForQuery. */
  private void exchange(WorkLimits limits, Listener listener) throws IOException {
    while (output.isReadable()) {
      if (output.readBytes(channel, output.readableBytes()) == 0) {
        waitUntilReady(SelectionKey.OP_WRITE, limits);
      }
    }
    output.clear();
    SqlException error = null;
    while (!isIdle) {
      fillInput(HEADER_BYTES, limits);
      char type = (char) input.readUnsignedByte();
      int length = input.readInt() - Integer.BYTES;
      if (length > MAX_MESSAGE_BYTES) {
        throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
            "a row, or the parsed statement, has more than " + MAX_MESSAGE_BYTES + " bytes");
      }
      fillInput(length, limits);
      ByteBuf body = input.readSlice(length);
      if (type == 'E') {
        error = convertError(readErrorFields(body));
      } else {
        listener.handleMessage(type, body);
      }
      isIdle = type == 'Z';
    }
    input.discardReadBytes().capacity(Math.max(input.readableBytes(), 2 * READ_BYTES));
    if (error != null) {
      throw error;
    }
  }

  private void fillInput(int byteCount, WorkLimits limits) throws IOException {
    while (input.readableBytes() < byteCount) {
      waitUntilReady(SelectionKey.OP_READ, limits);
      if (input.discardReadBytes().writeBytes(channel, READ_BYTES) < 0) {
        throw new IOException("the engine has closed its connection");
      }
    }
  }

  private void waitUntilReady(int operation, WorkLimits limits) throws IOException {
    key.interestOps(operation);
    long startNanos = System.nanoTime();
    // The node's own commands are not abandoned halfway, since they change the engine's catalog.
    long timeoutNanos =
        limits.equals(WorkLimits.NONE) ? COMMAND_TIMEOUT_NANOS : SILENCE_TIMEOUT_NANOS;
    do {
      limits.checkActive();
      if (Thread.currentThread().isInterrupted() || System.nanoTime() - startNanos > timeoutNanos) {
        throw new IOException("the wait for the engine was interrupted or has timed out");
      }
    } while (selector.select(_ -> {}, POLL_INTERVAL_MILLIS) == 0);
  }

  private static SqlException convertError(Map<Character, String> fields) throws IOException {
    String message = fields.getOrDefault('M', "");
    if (!"ERROR".equals(fields.get('V'))) {
      throw new IOException(message);
    }
    return SqlException.ofEngine(
        fields.getOrDefault('C', ""),
        fields.containsKey('H') ? message + ". " + fields.get('H') : message,
        Integer.parseInt(fields.getOrDefault('P', "0")));
  }

  private static Map<Character, String> readErrorFields(ByteBuf body) {
    Map<Character, String> fields = new HashMap<>();
    for (int code = body.readUnsignedByte(); code != 0; code = body.readUnsignedByte()) {
      fields.put((char) code, readString(body));
    }
    return fields;
  }

  public static String readString(ByteBuf body) {
    String text = body.readString(body.bytesBefore((byte) 0), UTF_8);
    body.skipBytes(1);
    return text;
  }
}
