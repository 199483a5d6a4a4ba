package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.sql.engine.EngineConnection;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** One connection with a small receive buffer, which reads only when it is told to. */
final class RawPostgresClient implements AutoCloseable {
  static final String ERROR_PREFIX = "ERROR ";

  private final Socket socket = new Socket();
  private final DataInputStream input;
  private final Map<String, String> reportedParameters = new HashMap<>();

  RawPostgresClient(int port) throws IOException {
    socket.setReceiveBufferSize(16 * 1024);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** {@code parameters} alternates names and values. */
  static RawPostgresClient logIn(int port, String... parameters) throws IOException {
    RawPostgresClient client = new RawPostgresClient(port);
    client.sendStartup(3 << 16, parameters);
    assertThat(client.readUntilReady()).isEqualTo("R K Z");
    return client;
  }

  /** A String is zero-terminated, and a Character is one byte. */
  static byte[] encode(Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case String text -> output.write((text + "\0").getBytes(UTF_8));
        case Character character -> output.writeByte(character);
        case Short number -> output.writeShort(number);
        case Integer number -> output.writeInt(number);
        default -> output.write((byte[]) field);
      }
    }
    return bytes.toByteArray();
  }

  void sendBytes(Object... fields) throws IOException {
    socket.getOutputStream().write(encode(fields));
  }

  void sendStartup(int version, String... parameters) throws IOException {
    byte[] content = encode(version, "user", "postgres", encode((Object[]) parameters), "");
    sendBytes(Integer.BYTES + content.length, content);
  }

  void send(char type, Object... fields) throws IOException {
    byte[] content = encode(fields);
    sendBytes(type, Integer.BYTES + content.length, content);
  }

  void sendParse(String name, String sql) throws IOException {
    send('P', name, sql, (short) 0);
  }

  void sendBind(String portal, String statement) throws IOException {
    send('B', portal, statement, (short) 0, (short) 0, (short) 0);
  }

  String sync() throws IOException {
    send('S');
    return readUntilReady();
  }

  List<String> queryText(String sql) throws IOException {
    send('Q', sql);
    return readText();
  }

  List<String> queryText(String sql, List<Integer> oids, List<String> parameters)
      throws IOException {
    send('P', "", sql, (short) oids.size(), encode(oids.toArray()));
    ByteArrayOutputStream values = new ByteArrayOutputStream();
    for (String parameter : parameters) {
      values.write(encode(parameter.getBytes(UTF_8).length, parameter.getBytes(UTF_8)));
    }
    send('B', "", "", (short) 0, (short) parameters.size(), values.toByteArray(), (short) 0);
    send('D', 'P', "");
    send('E', "", 0);
    send('S');
    return readText();
  }

  /** Returns a line of names and type OIDs and a line for each row, or else only the error. */
  List<String> readText() throws IOException {
    List<String> lines = new ArrayList<>();
    for (char type = ' '; type != 'Z'; ) {
      type = (char) input.readByte();
      ByteBuf body = Unpooled.wrappedBuffer(input.readNBytes(input.readInt() - Integer.BYTES));
      switch (type) {
        case 'E' -> {
          String content = body.toString(UTF_8);
          lines.clear();
          lines.add(
              ERROR_PREFIX + content.substring(content.indexOf("\0C") + 2).replace('\0', ' '));
        }
        case 'S' -> recordParameter(body.toString(UTF_8));
        case 'd' -> lines.add(body.toString(UTF_8));
        case 'T', 'D' -> {
          StringJoiner line = new StringJoiner("|");
          for (int count = body.readShort(); count > 0; count--) {
            line.add(type == 'T' ? readField(body) : readValue(body));
          }
          lines.add(line.toString());
        }
        default -> {}
      }
    }
    return lines;
  }

  /** Returns the latest value of each ParameterStatus. */
  Map<String, String> getReportedParameters() {
    return reportedParameters;
  }

  private void recordParameter(String content) {
    int separatorIndex = content.indexOf('\0');
    reportedParameters.put(
        content.substring(0, separatorIndex),
        content.substring(separatorIndex + 1, content.length() - 1));
  }

  void skipUntil(char lastType) throws IOException {
    for (char type = ' '; type != lastType; ) {
      type = (char) input.readByte();
      input.skipNBytes(input.readInt() - Integer.BYTES);
    }
  }

  private static String readField(ByteBuf body) {
    String name = EngineConnection.readString(body);
    return name + ":" + body.readSlice(18).getInt(Integer.BYTES + Short.BYTES);
  }

  private static String readValue(ByteBuf body) {
    int length = body.readInt();
    return length < 0 ? "NULL" : body.readString(length, UTF_8);
  }

  /** Returns the type of each message but ParameterStatus, and the SQLSTATE of an error. */
  String readUntilReady() throws IOException {
    StringJoiner types = new StringJoiner(" ");
    try {
      for (char type = ' '; type != 'Z'; ) {
        type = (char) input.readByte();
        String content = new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
        if (type == 'S') {
          recordParameter(content);
        } else {
          types.add(
              type == 'E'
                  ? "E" + content.substring(content.indexOf("\0C") + 2).substring(0, 5)
                  : "" + type);
        }
      }
    } catch (EOFException | SocketException e) {
      types.add("closed");
    }
    return types.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
