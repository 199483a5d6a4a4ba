package io.snaproll.tool.cli;

import java.io.PrintWriter;

/** One line of a terminal that shows a share of some bytes. One thread uses it. */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 40;
  private static final long BYTES_PER_MEGABYTE = 1_000_000;

  private final PrintWriter terminal;
  private final long totalBytes;

  ProgressBar(PrintWriter terminal, long totalBytes) {
    this.terminal = terminal;
    this.totalBytes = totalBytes;
    draw(0);
  }

  void draw(long byteCount) {
    int percent = byteCount >= totalBytes ? 100 : (int) (100 * byteCount / totalBytes);
    int filledWidth = WIDTH * percent / 100;
    terminal.printf(
        "\r[%s%s] %3d%%  %d of %d MB",
        "=".repeat(filledWidth),
        " ".repeat(WIDTH - filledWidth),
        percent,
        byteCount / BYTES_PER_MEGABYTE,
        totalBytes / BYTES_PER_MEGABYTE);
  }

  @Override
  public void close() {
    terminal.println();
  }
}
