package io.snaproll.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;

/**
 * The wall clock of the process that writes {@code logFile}. If its offset was set before the
 * process started, libfaketime applies every later offset within a second.
 */
public record FakeClock(Path logFile) {
  public void setOffset(Duration offset) {
    try {
      Path nextFile = Files.createTempFile(logFile.resolveSibling("."), "clock", null);
      Files.writeString(nextFile, "%+d".formatted(offset.toSeconds()));
      Files.move(nextFile, getOffsetFile(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<String, String> getEnvironment() {
    return Files.exists(getOffsetFile())
        ? Map.of(
            "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_TIMESTAMP_FILE", getOffsetFile().toString(),
            "FAKETIME_CACHE_DURATION", "0",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0")
        : Map.of();
  }

  private Path getOffsetFile() {
    return Path.of(logFile + ".clock");
  }
}
