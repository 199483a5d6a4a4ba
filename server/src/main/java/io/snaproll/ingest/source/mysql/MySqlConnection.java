package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.network.AuthenticationException;
import com.github.shyiko.mysql.binlog.network.Authenticator;
import com.github.shyiko.mysql.binlog.network.ClientCapabilities;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.github.shyiko.mysql.binlog.network.protocol.ErrorPacket;
import com.github.shyiko.mysql.binlog.network.protocol.GreetingPacket;
import com.github.shyiko.mysql.binlog.network.protocol.PacketChannel;
import com.github.shyiko.mysql.binlog.network.protocol.command.AuthenticateClearPasswordCommand;
import com.github.shyiko.mysql.binlog.network.protocol.command.AuthenticateSHA2RSAPasswordCommand;
import com.github.shyiko.mysql.binlog.network.protocol.command.Command;
import com.github.shyiko.mysql.binlog.network.protocol.command.QueryCommand;
import com.github.shyiko.mysql.binlog.network.protocol.command.SSLRequestCommand;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;

/**
 * An authenticated session for text queries or one binlog dump. Queries and dumps share this code,
 * so both have the protection that the URL asks for. Results are in each column's own character
 * set, as in the binlog. One thread owns a connection, and any thread may close it.
 */
final class MySqlConnection implements AutoCloseable {
  static final int ERROR_MARKER = 0xFF;
  static final int EOF_MARKER = 0xFE;

  private static final int MAX_EOF_BYTES = 8;
  private static final byte QUIT_COMMAND = 1;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int QUERY_TIMEOUT_MILLIS = 30_000;

  /** Overrides each global default that could change, truncate or abort a result. */
  private static final String SESSION_SETTINGS =
      """
      SET NAMES utf8mb4, character_set_results = NULL, sql_mode = '', time_zone = '+00:00',
        autocommit = 1, transaction_isolation = 'REPEATABLE-READ', max_execution_time = 0,
        sql_select_limit = 18446744073709551615, sql_big_selects = 1,
        cte_max_recursion_depth = 1000, information_schema_stats_expiry = 0,
        lock_wait_timeout = 5, net_write_timeout = 600, wait_timeout = 600\
      """;

  private final Socket socket;
  private final PacketChannel channel;
  private final PacketInput input;

  /** Connects {@code socket}, which the caller closes if this fails. */
  MySqlConnection(MySqlUrl url, Socket socket) throws IOException {
    this.socket = socket;
    socket.connect(
        new InetSocketAddress(url.getAddress().getHost(), url.getAddress().getPort()),
        CONNECT_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
    channel = new PasswordGuard(socket, url.allowsPublicKeyRetrieval());
    byte[] greetingBytes = channel.read();
    throwIfError(ByteBuffer.wrap(greetingBytes));
    GreetingPacket greeting = new GreetingPacket(greetingBytes);
    Socket transport = negotiateTls(url, greeting);
    authenticate(url, greeting);
    channel.authenticationComplete();
    input = new PacketInput(transport);
    socket.setSoTimeout(QUERY_TIMEOUT_MILLIS);
    if (greeting.getServerVersion().matches("5\\..*|8\\.0\\.(1?\\d|2[0-5])\\b.*|.*MariaDB.*")) {
      throw new IOException(
          "the server has version %s, and a source needs MySQL 8.0.26 or later"
              .formatted(greeting.getServerVersion()));
    }
    executeSql(SESSION_SETTINGS);
  }

  /** MySQL hides that a user does not exist, by requesting an arbitrary method for it. */
  private void authenticate(MySqlUrl url, GreetingPacket greeting) throws IOException {
    try {
      new Authenticator(greeting, channel, null, url.getUser(), url.getPassword()).authenticate();
    } catch (AuthenticationException e) {
      if (!String.valueOf(e.getMessage()).startsWith("unsupported authentication method")) {
        throw e;
      }
      throw new IOException(
          "Access denied for user '%s', which does not exist or needs caching_sha2_password"
              .formatted(url.getUser()),
          e);
    }
  }

  static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  static String quoteText(String text) {
    return "_utf8mb4 X'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
  }

  void executeSql(String sql) throws IOException {
    streamRows(sql, _ -> {});
  }

  /** Returns the rows of a small result in UTF-8. NULL is the empty string. */
  List<List<String>> queryRows(String sql) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    streamRows(
        sql,
        message -> {
          List<String> row = new ArrayList<>();
          while (message.hasRemaining()) {
            row.add(Buffers.readString(message, Math.max(0, Buffers.readLength(message))));
          }
          rows.add(row);
        });
    return rows;
  }

  /** Returns the first value of the first row, or the empty string. */
  String queryValue(String sql) throws IOException {
    List<List<String>> rows = queryRows(sql);
    return rows.isEmpty() ? "" : rows.getFirst().getFirst();
  }

  /** Passes each row as length-encoded values. The buffer is valid only during the call. */
  void streamRows(String sql, Consumer<ByteBuffer> consumer) throws IOException {
    channel.write(new QueryCommand(sql));
    if (Buffers.readLength(readMessage()) == 0) {
      return;
    }
    while (!isEof(readMessage())) {
      // The definitions of the columns are not needed.
    }
    for (ByteBuffer row = readMessage(); !isEof(row); row = readMessage()) {
      consumer.accept(row);
    }
  }

  /** Spares the server's log and its {@code Aborted_clients} an entry when this is closed. */
  void endSession() throws IOException {
    channel.write(() -> new byte[] {QUIT_COMMAND});
  }

  /** Sends a command whose response lasts until the connection is closed. */
  PacketInput startDump(Command command, int timeoutMillis) throws IOException {
    channel.write(command);
    socket.setSoTimeout(timeoutMillis);
    return input;
  }

  /** Converts an error message, after its marker. */
  static ServerException parseError(ByteBuffer message) throws IOException {
    ErrorPacket error = new ErrorPacket(Buffers.readBytes(message, message.remaining()));
    return new ServerException(error.getErrorMessage(), error.getErrorCode(), error.getSqlState());
  }

  @Override
  public void close() {
    closeSocket(socket);
  }

  static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // A session only reads, so there is nothing to flush.
    }
  }

  private Socket negotiateTls(MySqlUrl url, GreetingPacket greeting) throws IOException {
    boolean isOffered = (greeting.getServerCapabilities() & ClientCapabilities.SSL) != 0;
    SSLMode mode = url.getSslMode();
    if (mode == SSLMode.DISABLED || (mode == SSLMode.PREFERRED && !isOffered)) {
      return socket;
    }
    if (!isOffered) {
      throw new IOException(
          "the server does not offer TLS, which sslMode=%s requires; enable it, or set sslMode=DISABLED"
              .formatted(mode));
    }
    SSLRequestCommand request = new SSLRequestCommand();
    request.setCollation(greeting.getServerCollation());
    channel.write(request);
    SSLSocket tlsSocket = url.createTlsSocket(socket);
    try {
      channel.upgradeToSSL(_ -> tlsSocket, null);
    } catch (SSLHandshakeException e) {
      if (!(e.getCause() instanceof CertificateException)) {
        throw e;
      }
      throw new IOException(
          "sslMode=%s refuses the server's certificate (%s); name its authority in trustCertificateKeyStoreUrl, or accept any server with sslMode=REQUIRED"
              .formatted(mode, e.getMessage()),
          e);
    }
    return tlsSocket;
  }

  private ByteBuffer readMessage() throws IOException {
    input.startMessage();
    ByteBuffer message = input.readRemaining();
    throwIfError(message);
    return message;
  }

  private static void throwIfError(ByteBuffer message) throws IOException {
    if (peekMarker(message) == ERROR_MARKER) {
      message.get();
      throw parseError(message);
    }
  }

  private static boolean isEof(ByteBuffer message) {
    return peekMarker(message) == EOF_MARKER && message.remaining() <= MAX_EOF_BYTES;
  }

  private static int peekMarker(ByteBuffer message) {
    return message.get(message.position()) & 0xFF;
  }

  /** The library would send the password in any form that the server requests. */
  private static final class PasswordGuard extends PacketChannel {
    private final boolean allowsPublicKeyRetrieval;

    PasswordGuard(Socket socket, boolean allowsPublicKeyRetrieval) throws IOException {
      super(socket);
      this.allowsPublicKeyRetrieval = allowsPublicKeyRetrieval;
    }

    @Override
    public void write(Command command) throws IOException {
      if (command instanceof AuthenticateClearPasswordCommand && !isSSL()) {
        throw new IOException("the server requests a cleartext password; set sslMode=REQUIRED");
      }
      if (command instanceof AuthenticateSHA2RSAPasswordCommand && !allowsPublicKeyRetrieval) {
        throw new IOException(
            "caching_sha2_password needs TLS if allowPublicKeyRetrieval=false; set"
                + " sslMode=REQUIRED");
      }
      super.write(command);
    }
  }
}
