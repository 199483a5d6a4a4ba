package io.snaproll.ingest.source.mysql;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Opens the connections of one connector, and closes all of them at once. Thread-safe. */
final class MySqlClient implements AutoCloseable {
  private final MySqlUrl url;
  private final List<Socket> sockets = new ArrayList<>();
  private boolean isClosed;

  MySqlClient(MySqlUrl url) {
    this.url = url;
  }

  MySqlConnection openConnection() throws IOException {
    Socket socket = createSocket();
    try {
      return new MySqlConnection(url, socket);
    } catch (IOException e) {
      MySqlConnection.closeSocket(socket);
      throw new IOException(
          "cannot connect to MySQL at %s: %s".formatted(url.getAddress(), e.getMessage()), e);
    }
  }

  private synchronized Socket createSocket() throws IOException {
    if (isClosed) {
      throw new IOException("the MySQL connector is closed");
    }
    sockets.removeIf(Socket::isClosed);
    sockets.add(new Socket());
    return sockets.getLast();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sockets.forEach(MySqlConnection::closeSocket);
  }
}
