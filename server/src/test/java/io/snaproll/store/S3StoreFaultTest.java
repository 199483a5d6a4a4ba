package io.snaproll.store;

import static io.snaproll.store.FaultProxy.LOST_RESPONSE;
import static io.snaproll.store.FaultProxy.TRUNCATED_RESPONSE;
import static io.snaproll.store.FaultProxy.respond;
import static io.snaproll.store.FaultProxy.respondWithError;
import static io.snaproll.store.ObjectStoreContract.createContent;
import static io.snaproll.store.ObjectStoreContract.formatMarker;
import static io.snaproll.store.S3Transfers.PART_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.runtime.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.S3Client;

/** {@code store} reaches MinIO through a proxy that injects faults, and {@code peer} directly. */
class S3StoreFaultTest {
  private static final int ALWAYS = Integer.MAX_VALUE;

  @TempDir static Path serverDirectory;
  @AutoClose static MinioServer server;

  @TempDir Path directory;
  @AutoClose FaultProxy proxy;
  @AutoClose S3Client client;
  private S3Bucket peerBucket;
  private ObjectStore store;
  private ObjectStore peer;

  @BeforeAll
  static void startServer() throws Exception {
    server = new MinioServer(serverDirectory);
  }

  @BeforeEach
  void openStores() throws IOException {
    proxy = new FaultProxy(server.getPort());
    client = MinioServer.configureClient(proxy.getPort()).build();
    peerBucket = new S3Bucket(server.getClient(), MinioServer.allocateLocation());
    store = new S3Store(new S3Bucket(client, peerBucket.location()));
    peer = new S3Store(peerBucket);
  }

  @Test
  void boundStoreChecksOnceDuringAWrite() throws IOException {
    BoundStore bound = bindStore();
    CountDownLatch checked = new CountDownLatch(2);
    proxy.inject(
        "^(HEAD|GET)",
        2,
        request -> {
          checked.countDown();
          return request.forward();
        });
    proxy.inject(
        "^PUT",
        ALWAYS,
        request -> {
          checked.await();
          return request.forward();
        });
    proxy.takeRequestLines();

    bound.put("data/a", new byte[300_000]);

    assertThat(proxy.takeRequestLines()).hasSize(3);
  }

  @Test
  void boundStoreDoesNotCheckForEachAttemptOfAWrite() throws IOException {
    BoundStore bound = bindStore();
    proxy.inject("^PUT", 4, respondWithError(500, "InternalError"));
    proxy.takeRequestLines();

    bound.put("data/a", new byte[1]);

    assertThat(proxy.takeRequestLines())
        .filteredOn(line -> line.startsWith("HEAD"))
        .hasSizeBetween(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"503, SlowDown", "400, ExpiredToken", "403, AccessDenied", "404, NoSuchBucket"})
  void callersThatRepeatRefusedOperationsStayWithinTheBudget(int status, String errorCode)
      throws IOException {
    BoundStore bound = bindStore();
    proxy.inject("", ALWAYS, respondWithError(status, errorCode));
    proxy.takeRequestLines();
    long startNanos = System.nanoTime();
    int callerCount = 30;

    try (var callers = new ConcurrentRequests<Boolean>(callerCount)) {
      for (int i = 0; i < callerCount; i++) {
        callers.submit(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                assertThatIOException().isThrownBy(() -> bound.put("rollups/a", new byte[1]));
              }
              return true;
            });
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    }

    long requestCount = proxy.takeRequestLines().size();
    long elapsedSeconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    assertThat(requestCount)
        .isBetween(
            (long) callerCount,
            callerCount
                + FailureBudget.MAX_TOKEN_COUNT
                + elapsedSeconds * S3Attempts.LIVE_FAILURES_PER_SECOND);
    assertThat(bound.getBatchIntervalMillis() > 0).as("is throttled").isEqualTo(status == 503);
  }

  @Test
  void writeIsNotReportedAsRoutedWithoutAConnection() throws IOException {
    proxy.close();
    AtomicInteger reportCount = new AtomicInteger();

    assertThatIOException()
        .isThrownBy(() -> store.put("data/a", new byte[1], reportCount::incrementAndGet));
    assertThat(reportCount).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Last-Modified: [^\\r]+|Last-Modified: Fri, 01 Jan 2021 00:00:00 GMT",
        "Accept-Ranges: bytes|x-amz-replication-status: REPLICA"
      })
  void boundStoreFailsAWriteWhoseRetryReachesAReplica(String header, String replicaHeader)
      throws IOException {
    BoundStore bound = bindStore();
    proxy.inject(
        "^PUT",
        1,
        _ -> {
          proxy.inject(
              "^HEAD",
              ALWAYS,
              request ->
                  new String(request.forward(), ISO_8859_1)
                      .replaceFirst(header, replicaHeader)
                      .getBytes(ISO_8859_1));
          return new byte[0];
        });

    assertThatIOException()
        .isThrownBy(() -> bound.put("data/a", new byte[1]))
        .withMessageContaining("no longer the store");
  }

  private BoundStore bindStore() throws IOException {
    store.put("config", new byte[1]);
    BoundStore bound = ObjectStores.bind(store, "config");
    bound.renewSentinel();
    return bound;
  }

  @Test
  void retryThatIsRefusedForItsOwnWriteReportsSuccess() throws IOException {
    proxy.inject("^PUT", 1, LOST_RESPONSE);

    assertThat(store.putIfAbsent("log/1", new byte[] {1})).isTrue();
    assertThat(proxy.takeRequestLines())
        .map(line -> line.substring(0, line.indexOf(' ')))
        .containsSubsequence("PUT", "PUT", "HEAD");
  }

  @Test
  void retryThatIsRefusedForAnEqualWriteOfAPeerReportsARefusal() throws IOException {
    proxy.inject(
        "^PUT",
        1,
        request -> {
          peer.putIfAbsent("log/1", new byte[] {1});
          return LOST_RESPONSE.respond(request);
        });

    assertThat(store.putIfAbsent("log/1", new byte[] {1})).isFalse();
  }

  @Test
  void outcomeIsUnknownIfTheWriterCannotBeIdentified() {
    proxy.inject("^PUT .*/log/1 ", 1, LOST_RESPONSE);
    proxy.inject("^HEAD .*/log/1 ", ALWAYS, respond(500, ""));
    proxy.inject("^PUT .*/log/2 ", 1, LOST_RESPONSE);
    proxy.inject(
        "^HEAD .*/log/2 ",
        1,
        request -> {
          peer.delete("log/2");
          return request.forward();
        });

    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/1", new byte[1]));
    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/2", new byte[1]));
  }

  @Test
  void conflictIsRetriedAndNeverTakenForARefusal() throws IOException {
    proxy.inject("/log/1 ", 2, respondWithError(409, "ConditionalRequestConflict"));
    proxy.inject("/log/2 ", ALWAYS, respondWithError(409, "ConditionalRequestConflict"));

    assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
    assertThatIOException()
        .isThrownBy(() -> store.putIfAbsent("log/2", new byte[1]))
        .withMessageEndingWith("(HTTP 409 ConditionalRequestConflict)");
  }

  @Test
  void retriesServerErrorsAndThrottling() throws IOException {
    for (String method : new String[] {"^PUT", "^GET .*/a/1 ", "^GET .*list-type", "^DELETE"}) {
      proxy.inject(method, 1, respondWithError(500, "InternalError"));
      proxy.inject(method, 1, respondWithError(503, "SlowDown"));
    }

    store.put("a/1", new byte[] {1});
    assertThat(store.get("a/1")).containsExactly(1);
    assertThat(store.list("a/")).containsExactly("a/1");
    store.delete("a/1");
    assertThat(peer.get("a/1")).isNull();
    assertThat(proxy.takeRequestLines()).hasSize(12);
  }

  @Test
  void directRequestsFollowTheFirstReadAndLeaveFailuresToTheSdk() throws Throwable {
    String key = "data/a b+é%";
    String sdkHeader = "amz-sdk-invocation-id";
    peer.put("config", new byte[1]);
    for (FaultProxy.Fault fault :
        List.of(LOST_RESPONSE, TRUNCATED_RESPONSE, respond(404, ""), respond(503, ""))) {
      store.get("config");
      proxy.inject("^PUT", 1, fault);
      assertThat(store.putIfAbsent(key, new byte[] {1, 2})).isTrue();
      store.get("config");
      assertThat(store.putIfAbsent(key, new byte[] {3})).isFalse();
      store.get("config");
      proxy.inject("^GET", 1, fault);
      assertThat(store.get(key)).containsExactly(1, 2);
      peer.delete(key);
    }

    proxy.inject(sdkHeader, ALWAYS, respondWithError(403, "AccessDenied"));
    assertThat(store.get(key)).isNull();
    assertThat(store.putIfAbsent(key, new byte[0])).isTrue();
    store.put(key, new byte[] {4});
    assertThat(store.get(key)).containsExactly(4);
    assertThat(store.readFingerprint(key)).isEqualTo(peer.readFingerprint(key));
    assertThat(peer.get(key)).containsExactly(4);
  }

  @Test
  void liveRequestsThatHangAreHedged() throws IOException {
    for (int i = 0; i < HedgedRequests.REQUESTS_PER_HEDGE - 1; i++) {
      store.put("data/" + i, new byte[1]);
      store.get("data/" + i);
    }
    // Only a hedge returns before the first attempt, which ends before its timeout.
    AtomicInteger endedCount = new AtomicInteger();
    FaultProxy.Fault delayedResponse =
        request -> {
          byte[] response = request.forward();
          var _ = new CountDownLatch(1).await(4_500, TimeUnit.MILLISECONDS);
          endedCount.incrementAndGet();
          return response;
        };
    proxy.inject("^PUT", 1, delayedResponse);
    proxy.inject("^GET", 1, delayedResponse);

    assertThat(store.putIfAbsent("log/1", new byte[] {2})).isTrue();
    assertThat(store.get("log/1")).containsExactly(2);
    assertThat(endedCount).hasValue(0);
  }

  @Test
  void backgroundTransfersBesideLiveReadsKeepEveryByte() throws Exception {
    byte[] content = createContent(2 * PART_BYTES + 1);
    FutureTask<Boolean> transfers =
        new FutureTask<>(
            () -> {
              store.put("data/1", content);
              return store.getFile("data/1", directory.resolve("copy"));
            });
    try (SystemEnvironment environment = new SystemEnvironment(_ -> {})) {
      environment.createBackgroundExecutor("restore", 1).execute(transfers);
      while (!transfers.isDone()) {
        assertThat(store.get("log/1")).isNull();
      }
    }

    assertThat(transfers.get()).isTrue();
    assertThat(directory.resolve("copy")).hasBinaryContent(content);
    assertThat(proxy.takeRequestLines()).anyMatch(line -> line.contains("partNumber=3"));
  }

  @Test
  void writeThatHangsIsRetried() throws IOException {
    proxy.inject(
        "^PUT",
        1,
        request -> {
          new CountDownLatch(1).await();
          return request.forward();
        });

    assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
  }

  @Test
  void onlyNoSuchKeyMeansThatAnObjectIsMissing() {
    proxy.inject("/log/1 ", ALWAYS, respond(404, ""));
    proxy.inject("/log/2 ", ALWAYS, respond(404, "<html>Not Found</html>"));
    proxy.inject("/log/3 ", ALWAYS, respondWithError(403, "AccessDenied"));

    assertThatIOException().isThrownBy(() -> store.get("log/1")).withMessageContaining("HTTP 404");
    assertThatIOException().isThrownBy(() -> store.get("log/2")).withMessageContaining("HTTP 404");
    assertThatIOException()
        .isThrownBy(() -> store.get("log/3"))
        .withMessageContaining("access is denied");
  }

  @Test
  void responseThatIsNoListingIsNotTakenForAnEmptyOne() {
    proxy.inject("list-type", ALWAYS, respond(200, "<html>Welcome</html>"));

    assertThatIOException().isThrownBy(() -> store.list("boundary/"));
  }

  @Test
  void truncatedListingIsReadAgain() throws IOException {
    peer.put("data/1", new byte[1]);
    proxy.inject("list-type", 1, TRUNCATED_RESPONSE);

    assertThat(store.list("data/")).containsExactly("data/1");
  }

  @Test
  void truncatedResponseIsReadAgain() throws IOException {
    byte[] content = createContent(PART_BYTES + 100);
    peer.put("data/1", content);

    proxy.inject("^GET", 1, TRUNCATED_RESPONSE);
    assertThat(Arrays.mismatch(store.get("data/1"), content)).isEqualTo(-1);
    proxy.inject("bytes=0-", 1, TRUNCATED_RESPONSE);
    proxy.inject("bytes=" + PART_BYTES, 1, TRUNCATED_RESPONSE);
    assertThat(store.getFile("data/1", directory.resolve("copy"))).isTrue();
    assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("copy")), content))
        .isEqualTo(-1);
  }

  @Test
  void downloadDoesNotMixAnObjectWithItsReplacement() throws IOException {
    peer.put("data/1", createContent(PART_BYTES + 1));
    proxy.inject(
        "bytes=" + PART_BYTES,
        1,
        request -> {
          peer.put("data/1", createContent(PART_BYTES + 2));
          return request.forward();
        });

    assertThatIOException().isThrownBy(() -> store.getFile("data/1", directory.resolve("copy")));
    assertThat(directory.resolve("copy")).doesNotExist();
  }

  @Test
  void failedPartIsRetriedOrAbortsTheUpload() throws IOException {
    Path source = Files.write(directory.resolve("source"), createContent(PART_BYTES + 1));
    proxy.inject("/data/1\\?.*partNumber=2", 1, LOST_RESPONSE);
    proxy.inject("/data/2\\?.*partNumber=2", ALWAYS, respondWithError(500, "InternalError"));
    // S3 can report the failure of a completion in a response with status 200.
    proxy.inject("^POST .*/data/3\\?uploadId", ALWAYS, respondWithError(200, "InternalError"));

    store.putFile("data/1", source);
    assertThatIOException().isThrownBy(() -> store.putFile("data/2", source));
    assertThatIOException().isThrownBy(() -> store.putFile("data/3", source));

    assertThat(peer.list("data/")).containsExactly("data/1");
    assertThat(peer.get("data/1")).hasSize(PART_BYTES + 1);
    assertThat(peerBucket.listUploadsBefore(Instant.MAX)).isEmpty();
  }

  @Test
  void uploadSucceedsIfTheResponseToItsCompletionIsLost() throws IOException {
    byte[] content = createContent(PART_BYTES + 1);
    proxy.inject("^POST .*\\?uploadId", 1, LOST_RESPONSE);

    store.putFile("data/1", Files.write(directory.resolve("source"), content));

    assertThat(peer.get("data/1")).isEqualTo(content);
  }

  @ParameterizedTest
  @CsvSource({"^POST .*\\?uploads", "^PUT .*partNumber=2", "^POST .*\\?uploadId"})
  void uploadRepeatsARequestWhoseResponseConfirmsNothing(String request) throws IOException {
    byte[] content = createContent(PART_BYTES + 1);
    proxy.inject(request, 1, respond(200, ""));

    store.putFile("data/1", Files.write(directory.resolve("source"), content));

    assertThat(peer.get("data/1")).isEqualTo(content);
  }

  @Test
  void writeFailsUnlessTheStoreConfirmsTheObject() throws IOException {
    Path source = Files.write(directory.resolve("source"), createContent(PART_BYTES + 1));
    store.put("log/0", new byte[1]);
    assertThat(store.get("log/0")).as("the read that enables direct requests").hasSize(1);
    proxy.inject("^(PUT [^?]* |POST .*\\?uploadId)", ALWAYS, respond(200, ""));

    assertThatIOException().isThrownBy(() -> store.putIfAbsent("log/1", new byte[1]));
    assertThatIOException().isThrownBy(() -> store.put("index/1", new byte[1]));
    assertThatIOException()
        .isThrownBy(() -> store.putFile("data/1", source))
        .withMessageContaining("has no ETag");
  }

  @Test
  void truncatedListingWithoutATokenFails() {
    String listing = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    proxy.inject("^GET", ALWAYS, respond(200, listing));

    assertThatIOException().isThrownBy(() -> store.list("data/"));
  }

  @Test
  void abortedUploadFailsEvenIfAnotherUploadCreatedItsKey() throws IOException {
    Path source = Files.write(directory.resolve("source"), createContent(PART_BYTES + 1));
    peer.putFile("data/1", source);
    proxy.inject("^POST .*\\?uploadId", ALWAYS, respondWithError(404, "NoSuchUpload"));

    for (String key : List.of("data/1", "data/2")) {
      assertThatIOException()
          .isThrownBy(() -> store.putFile(key, source))
          .withMessageContaining("NoSuchUpload");
    }
  }

  @Test
  void delayedMarkerDoesNotLowerTheLastOne() throws IOException {
    assertThat(peer.findLastMarker("boundary/")).isEmpty();
    for (int number : new int[] {10, 20}) {
      proxy.inject(
          "^PUT .*/boundary/last",
          1,
          request -> {
            peer.putMarker(formatMarker(number + 1));
            return request.forward();
          });
      store.putMarker(formatMarker(number));
      assertThat(peer.findLastMarker("boundary/")).isEqualTo(formatMarker(number + 1));
    }
  }

  @Test
  void pollOfAnUnchangedLogTakesTwoReadsAndNoListing() throws IOException {
    store.findLastMarker("boundary/");
    proxy.takeRequestLines();

    store.getDurableSeries(i -> "log/" + i, 64);
    store.findLastMarker("boundary/");

    assertThat(proxy.takeRequestLines()).hasSize(2).noneMatch(line -> line.contains("list-type"));
  }

  @Test
  void startupCheckRefusesAServerThatIgnoresACondition() {
    FaultProxy.Fault confirmation =
        _ ->
            "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n"
                .getBytes(UTF_8);
    proxy.inject("If-Match", ALWAYS, confirmation);
    assertThatIOException()
        .isThrownBy(store::checkConditionalWrites)
        .withMessageContaining("If-Match");

    proxy.inject("If-None-Match", ALWAYS, confirmation);
    assertThatIOException()
        .isThrownBy(store::checkConditionalWrites)
        .withMessageContaining("put-if-absent");
  }

  @Test
  void startupCheckRefusesAServerThatRefusesAMatchingETag() {
    proxy.inject("If-Match: \"", ALWAYS, respondWithError(412, "PreconditionFailed"));

    assertThatThrownBy(store::checkConditionalWrites)
        .isInstanceOf(UnsupportedStoreException.class)
        .hasMessageContaining("If-Match has the object's ETag");
  }

  @Test
  void startupCheckAcceptsALostResponseToAMatchingETag() throws IOException {
    proxy.inject("If-Match: \"(?!0{32})", 1, LOST_RESPONSE);

    store.checkConditionalWrites();

    assertThat(peer.list("tmp/")).isEmpty();
  }

  @Test
  void markerFailsIfItsPointerIsAlwaysRefused() throws IOException {
    store.putMarker(formatMarker(1));
    proxy.inject("If-Match", ALWAYS, respondWithError(412, "PreconditionFailed"));
    proxy.takeRequestLines();

    assertThatIOException()
        .isThrownBy(() -> store.putMarker(formatMarker(2)))
        .withMessageContaining("If-Match");
    assertThat(proxy.takeRequestLines())
        .filteredOn(line -> line.matches("PUT .*/boundary/last .*"))
        .hasSize(S3Markers.MAX_ATTEMPT_COUNT);
  }

  @Test
  void logWriteDoesNotWaitForAConnection() throws Exception {
    int transferCount = 200;
    CountDownLatch started = new CountDownLatch(transferCount);
    CountDownLatch written = new CountDownLatch(1);
    proxy.inject(
        "/data/",
        transferCount,
        request -> {
          started.countDown();
          written.await();
          return request.forward();
        });
    try (var transfers = new ConcurrentRequests<byte[]>(transferCount)) {
      for (int i = 0; i < transferCount; i++) {
        transfers.submit(() -> store.get("data/1"));
      }
      assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
      written.countDown();
      assertThat(transfers.awaitResults()).hasSize(transferCount);
    }
  }
}
