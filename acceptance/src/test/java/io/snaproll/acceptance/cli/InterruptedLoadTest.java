package io.snaproll.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Reruns of a load that an error or another write has interrupted. */
@Order(3)
class InterruptedLoadTest extends LoadRerunFixture {
  @Test
  void continuesAnInterruptedResendOfADirectory() throws IOException {
    interruptResend();
    assertLoaded(directory);
    assertSellerTotal(2, 299);

    correctOrder("a", 50);
    assertThat(assertLoaded(directory)).startsWith("an earlier run");
  }

  @Test
  void continuesAnInterruptedResendWhoseInvalidFileIsRestored() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("2.csv", "b", 200);
    writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    writeOrder("1.csv", "a", 20);
    writeOrder("0.csv", "c", 1_000);
    writeOrder("00.csv", "c", 1_000);
    assertRefused("continues from there", directory);
    assertSellerTotal(3, 1_220);

    writeOrder("2.csv", "b", 200);
    assertLoaded(directory);
    assertSellerTotal(3, 1_299);
  }

  @Test
  void refusesToContinueAnInterruptedResendAfterACorrection() throws IOException {
    interruptResend();
    correctOrder("a", 50);
    assertRefused("an interrupted load", directory);
    assertRefused("an interrupted load", "--resume", directory);
    assertSellerTotal(1, 50);
  }

  @Test
  void skipsNoFileOfAnInterruptedResendUnderAnotherCommand() throws IOException {
    interruptResend();
    Files.delete(directory.resolve("2.csv"));
    assertRefused("an interrupted load", "--resume", "--time-zone=UTC", directory);
    assertLoaded(directory);
    assertSellerTotal(1, 99);
  }

  @Test
  void continuesAnInterruptedReloadOfFilesThatOtherCommandsLoaded() throws IOException {
    Path first = writeOrder("1.csv", "a", 10);
    Path last = writeOrder("3.csv", "a", 99);
    assertLoaded(first);
    assertLoaded(last);
    Path invalid = writeInvalidFile("2.csv");
    assertRefused("without --reload continues", "--reload", directory);
    Files.delete(invalid);
    correctOrder("b", 100);

    assertLoaded(directory);
    assertSellerTotal(2, 199);
  }

  @Test
  void refusesToContinueAReloadWhoseRemainingFileWasLoadedSince() throws IOException {
    writeOrder("1.csv", "a", 10);
    Path last = writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    assertRefused("without --reload continues", "--reload", directory);
    assertLoaded("--reload", last);
    correctOrder("a", 50);

    writeOrder("2.csv", "b", 200);
    assertRefused("an interrupted load", directory);
    assertSellerTotal(1, 50);
  }

  @Test
  void continuesALoadThatNamesAFileTwice() throws IOException {
    Path repeated = writeOrder("last.csv", "a", 99);
    Path others = writeOrder("others/1.csv", "a", 10).getParent();
    Path invalid = writeInvalidFile("others/2.csv");
    assertRefused("continues from there", repeated, others, repeated);
    Files.delete(invalid);

    assertLoaded(repeated, others, repeated);
    assertSellerTotal(1, 99);
  }

  @Test
  void commitsNothingAfterAnotherRunHasOutdatedItsPlan() throws IOException {
    Path file = writeOrder("orders.csv", "a", 10);
    Runnable otherWrites =
        () -> {
          assertLoaded(file);
          correctOrder("a", 99);
        };
    assertThat(loadWithOutdatedPlan(file, otherWrites)).isTrue();
    assertSellerTotal(1, 99);
  }

  @Test
  void noticesACorrectionDuringAResend() throws IOException {
    Path first = writeOrder("in/1.csv", "a", 1);
    writeOrder("in/2.csv", "b", 2);
    assertLoaded(first.getParent());
    Files.writeString(first, formatRow("c", 10), APPEND);

    assertThat(loadWithOutdatedPlan(first.getParent(), () -> correctOrder("b", 3)))
        .as("a conflict with the correction")
        .isTrue();
  }

  @Test
  void stopsAResendWithinAFileAtACorrection() throws IOException {
    Path file =
        Files.writeString(
            writeOrder("in/2.csv", "a", 1),
            formatRow("a", 1).repeat(40_000) + formatRow("b", 2),
            APPEND);
    Path input = file.getParent();
    assertLoaded(input);
    writeOrder("in/1.csv", "c", 10);

    assertThat(loadWithWriteBeforeChunk(input, 2, () -> correctOrder("b", 3)).getOutput())
        .contains("the table had another write");
    assertRefused("an interrupted load", input);
    assertRefused("an interrupted load", "--resume", file);
    assertSellerTotal(3, 14);
    assertLoaded("--reload", input);
    assertSellerTotal(3, 13);
  }

  @Test
  void sendsNewRowsBehindAResendDespiteACorrection() throws IOException {
    Path input = writeOrder("in/2.csv", "b", 2).getParent();
    assertLoaded(input);
    writeOrder("in/1.csv", "a", 10);
    writeOrder("in/3.csv", "c", 100);

    assertThat(loadWithWriteBeforeChunk(input, 2, () -> correctOrder("b", 3)).exitCode()).isZero();
    assertSellerTotal(3, 113);
  }

  @Test
  void resumeRefusesAnInterruptedResendOfGrownFilesAfterACorrection() throws IOException {
    Path first = writeOrder("1.csv", "a", 1);
    Path last = writeOrder("3.csv", "c", 2);
    assertLoaded(directory);
    Files.writeString(first, formatRow("d", 10), APPEND);
    Files.writeString(last, formatRow("e", 20), APPEND);
    Path invalid = writeInvalidFile("2.csv");
    assertRefused("continues from there", directory);
    Files.delete(invalid);
    correctOrder("c", 3);

    assertRefused("an interrupted load", "--resume", directory);
    assertSellerTotal(3, 14);
  }

  @Test
  void resumeSkipsNoRowThatIsAppendedAfterTheListing() throws IOException {
    Path file = writeOrder("1.csv", "a", 1);
    assertLoaded(directory);
    writeOrder("2.csv", "c", 100);

    loadWithFileChange("GET", () -> Files.writeString(file, formatRow("b", 10), APPEND));
    assertLoaded("--resume", directory);
    assertSellerTotal(3, 111);
  }

  @Test
  void resumeStopsIfAnEarlierFileGrowsAfterTheListing() throws IOException {
    Path file = writeOrder("1.csv", "a", 1);
    Files.writeString(writeOrder("2.csv", "c", 100), formatRow("d", 1_000), APPEND);
    assertLoaded(directory);
    correctOrder("d", 2_000);

    Launcher.Result result =
        loadWithFileChange("GET", () -> Files.writeString(file, formatRow("b", 10), APPEND));
    assertThat(result.getOutput()).contains(file + " was modified during the load");
    assertLoaded("--resume", file);
    assertSellerTotal(4, 2_111);
  }

  @Test
  void loadsAFileThatWasRotatedAfterThePlan() throws IOException {
    writeOrder("1.csv", "a", 1);
    Path file = writeOrder("3.csv", "b", 10);

    loadWithFileChange(
        "POST",
        () -> {
          Files.move(file, directory.resolve("2.csv"));
          writeOrder("3.csv", "c", 100);
        });
    assertLoaded("--resume", directory);
    assertSellerTotal(3, 111);
  }

  private interface FileChange {
    void changeFiles() throws IOException;
  }

  /** Runs {@code change} before the first request with {@code method} of a {@code --resume}. */
  private Launcher.Result loadWithFileChange(String method, FileChange change) throws IOException {
    AtomicBoolean hasChanged = new AtomicBoolean();
    HttpServer proxy =
        startProxy(
            Thread::startVirtualThread,
            exchange -> {
              if (exchange.getRequestMethod().equals(method) && !hasChanged.getAndSet(true)) {
                change.changeFiles();
              }
              forwardRequest(exchange);
            });
    try {
      return Launcher.runCommand(
          "load", "--resume", "--url", formatUrl(proxy), "--table", "orders", directory);
    } finally {
      proxy.stop(0);
    }
  }

  /** A second run sends 1.csv again, and stops before 3.csv, which corrects its row. */
  private void interruptResend() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    assertRefused("continues from there", directory);
    assertSellerTotal(1, 10);
    writeOrder("2.csv", "b", 200);
  }

  /**
   * Runs {@code otherWrites} after the lookups that end a plan; returns whether the load got 409
   * before any of its writes committed.
   */
  private boolean loadWithOutdatedPlan(Path path, Runnable otherWrites) throws IOException {
    AtomicBoolean hasLookedUpFiles = new AtomicBoolean();
    AtomicBoolean hasOtherWrites = new AtomicBoolean();
    AtomicBoolean hasConflict = new AtomicBoolean();
    AtomicBoolean hasEarlierCommit = new AtomicBoolean();
    HttpServer proxy =
        startProxy(
            Runnable::run,
            exchange -> {
              if (exchange.getRequestURI().getPath().startsWith("/v1/loads/file.")) {
                hasLookedUpFiles.set(true);
              } else if (hasLookedUpFiles.get() && !hasOtherWrites.getAndSet(true)) {
                otherWrites.run();
              }
              int status = forwardRequest(exchange);
              if (exchange.getRequestMethod().equals("POST") && !hasConflict.get()) {
                hasEarlierCommit.compareAndSet(false, status == 200);
                hasConflict.set(status == 409);
              }
            });
    Process load =
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            directory.resolve("load.log"),
            List.of("load", "--url", formatUrl(proxy), "--table", "orders", path));
    try {
      Waiting.waitUntil("a conflict or the load's end", () -> hasConflict.get() || !load.isAlive());
      return hasConflict.get() && !hasEarlierCommit.get();
    } finally {
      Launcher.killProcessTree(load);
      proxy.stop(0);
    }
  }

  /**
   * Runs {@code otherWrites} between the commits of a load's chunks, before that of {@code
   * chunkIndex}.
   */
  private Launcher.Result loadWithWriteBeforeChunk(Path path, int chunkIndex, Runnable otherWrites)
      throws IOException {
    Set<String> positions = ConcurrentHashMap.newKeySet();
    HttpServer proxy =
        startProxy(
            Thread::startVirtualThread,
            exchange -> {
              Headers headers = exchange.getRequestHeaders();
              if (headers.containsKey("Load-File-Id")) {
                Waiting.waitUntil(
                    "the commit of the previous chunk",
                    () ->
                        client
                            .getPath("/v1/loads/" + headers.getFirst("Load-Id"))
                            .getField("position")
                            .asString()
                            .equals(headers.getFirst("Load-Previous-Position")));
                if (positions.add(headers.getFirst("Load-Position"))
                    && positions.size() == chunkIndex + 1) {
                  otherWrites.run();
                }
              }
              forwardRequest(exchange);
            });
    try {
      return Launcher.runCommand("load", "--url", formatUrl(proxy), "--table", "orders", path);
    } finally {
      proxy.stop(0);
    }
  }

  private static HttpServer startProxy(Executor executor, HttpHandler handler) throws IOException {
    HttpServer proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    proxy.setExecutor(executor);
    proxy.start();
    return proxy;
  }

  private static String formatUrl(HttpServer proxy) {
    return "http://127.0.0.1:" + proxy.getAddress().getPort();
  }

  private int forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          client.sendRequest(
              exchange.getRequestMethod(),
              exchange.getRequestURI().toString(),
              BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()),
              Maps.transformValues(
                  Maps.filterKeys(
                      exchange.getRequestHeaders(), name -> name.matches("Load-.*|Content-type")),
                  List::getFirst),
              Waiting.DEFAULT_TIMEOUT);
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
      return response.status();
    }
  }
}
