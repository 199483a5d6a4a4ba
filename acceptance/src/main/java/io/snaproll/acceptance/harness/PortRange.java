package io.snaproll.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * 100 consecutive loopback ports, enough for 9 nodes. The range lies below the ephemeral ports, so
 * a killed node finds its ports free again. A listening socket on the last port reserves the range
 * against concurrent runs. The environment variables {@code SNAPROLL_TEST_FIRST_PORT} and {@code
 * SNAPROLL_TEST_PORT_COUNT} select the ports of all ranges.
 */
public final class PortRange implements AutoCloseable {
  public static final int MAX_NODE_COUNT = 9;

  private static final int FIRST_PORT = readVariable("SNAPROLL_TEST_FIRST_PORT", 10_000);
  private static final int RANGE_SIZE = 100;
  private static final int RANGE_COUNT =
      readVariable("SNAPROLL_TEST_PORT_COUNT", 6_000) / RANGE_SIZE;
  private static final int PORTS_PER_NODE = 10;
  private static final AtomicInteger NEXT_RANGE_INDEX = new AtomicInteger();

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  private static int readVariable(String name, int defaultValue) {
    String value = System.getenv(name);
    return value == null ? defaultValue : Integer.parseInt(value);
  }

  public static PortRange reserveRange() {
    for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
      int rangeIndex = NEXT_RANGE_INDEX.getAndIncrement() % RANGE_COUNT;
      int lastPort = FIRST_PORT + (rangeIndex + 1) * RANGE_SIZE - 1;
      try {
        return new PortRange(new ServerSocket(lastPort, 1, InetAddress.getLoopbackAddress()));
      } catch (BindException _) {
        // Another run holds this range.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException(
        "all %d port ranges from port=%d are reserved".formatted(RANGE_COUNT, FIRST_PORT));
  }

  public int getHttpPort(int nodeIndex) {
    return reservation.getLocalPort() + 1 - RANGE_SIZE + nodeIndex * PORTS_PER_NODE;
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
