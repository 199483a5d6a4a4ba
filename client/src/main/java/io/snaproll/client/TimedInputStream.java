package io.snaproll.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Closes a response's body if one bulk read blocks for too long, since HttpClient never does. */
final class TimedInputStream extends FilterInputStream {
  private final Duration readTimeout;

  TimedInputStream(InputStream body, Duration readTimeout) {
    super(body);
    this.readTimeout = readTimeout;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    CompletableFuture<Boolean> timeout = new CompletableFuture<>();
    var unused =
        timeout
            .completeOnTimeout(true, readTimeout.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(this::closeIfExpired);
    try {
      return in.read(target, offset, length);
    } finally {
      timeout.complete(false);
    }
  }

  private void closeIfExpired(boolean hasExpired) {
    try {
      if (hasExpired) {
        close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
