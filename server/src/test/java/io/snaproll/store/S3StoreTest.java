package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The contract, and what is particular to S3, on a real MinIO. */
class S3StoreTest extends ObjectStoreContract {
  @TempDir static Path serverDirectory;
  @AutoClose static MinioServer server;

  private final S3Location location = MinioServer.allocateLocation();

  @BeforeAll
  static void startServer() throws Exception {
    server = new MinioServer(serverDirectory);
  }

  @Override
  S3Store openStore() {
    return new S3Store(new S3Bucket(server.getClient(), location));
  }

  @Test
  void missingBucketIsNotTakenForAMissingKey() {
    assertEveryOperationFails(
        configureClient(),
        new S3Location("missing", ""),
        "the bucket does not exist; create it first (HTTP 404 NoSuchBucket)");
  }

  @Test
  void refusedCredentialsAreNotTakenForAMissingKey() {
    for (String accessKey : List.of(MinioServer.ACCESS_KEY, "unknown")) {
      assertEveryOperationFails(
          configureClient().credentialsProvider(MinioServer.createCredentials(accessKey, "wrong")),
          location,
          "the credentials were refused; check AWS_ACCESS_KEY_ID");
    }
  }

  @Test
  void wrongRegionIsNamed() {
    assertEveryOperationFails(
        configureClient().region(Region.US_WEST_2),
        location,
        "the bucket is in another region; set AWS_REGION to eu-west-1");
  }

  @Test
  void keepsForeignUploadsBelowItsPrefix() throws IOException {
    S3Bucket own = new S3Bucket(server.getClient(), location);
    own.createUpload("videos/launch.mp4", "id");
    own.createUpload("backup/manifests/0000000000000001", "id");
    openStore().abortUploadsBefore(Instant.MAX);
    assertThat(own.listUploadsBefore(Instant.MAX)).hasSize(2);
  }

  @Test
  void abortsOnlyOldUploadsOfItsOwnPrefix() throws IOException {
    S3Bucket own = new S3Bucket(server.getClient(), location);
    S3Bucket other = new S3Bucket(server.getClient(), MinioServer.allocateLocation());
    String key = "manifests/0000000000000001";
    S3Bucket.Upload ownUpload = own.createUpload(key, "id");
    other.createUpload(key, "id");

    store.discardIncompleteWrites();
    assertThat(own.listUploadsBefore(Instant.MAX)).hasSize(1);
    openStore().abortUploadsBefore(Instant.MAX);
    assertThat(own.listUploadsBefore(Instant.MAX)).isEmpty();
    assertThat(other.listUploadsBefore(Instant.MAX)).hasSize(1);
    own.abortUpload(ownUpload);
  }

  @Test
  void findsTheMarkersOfALakeThatWasCopiedFromADirectory() throws IOException {
    store.putMarker(formatMarker(1));
    store.put(formatMarker(2), new byte[0]);

    assertThat(openStore().findLastMarker("boundary/")).isEqualTo(formatMarker(2));
  }

  @Test
  void corruptPointerIsBypassedAndThenReplaced() throws IOException {
    assertThat(store.findLastMarker("boundary/")).isEmpty();
    store.putMarker(formatMarker(5));
    store.put("boundary/last", new byte[] {1});

    store.putMarker(formatMarker(3));
    assertThat(store.findLastMarker("boundary/")).isEqualTo(formatMarker(5));
    store.putMarker(formatMarker(6));
    assertThat(store.get("boundary/last")).asString().contains(formatMarker(6));
  }

  private static S3ClientBuilder configureClient() {
    return MinioServer.configureClient(server.getPort());
  }

  private void assertEveryOperationFails(S3ClientBuilder builder, S3Location lake, String reason) {
    try (S3Client client = builder.build()) {
      ObjectStore failing = new S3Store(new S3Bucket(client, lake));
      List<ThrowingCallable> operations =
          List.of(
              () -> failing.get("log/1"),
              () -> failing.getRange("log/1", 0, 1),
              () -> failing.getFile("log/1", directory.resolve("copy")),
              () -> failing.getDurableSeries(i -> "log/" + i, 9),
              () -> failing.list("log/"),
              () -> failing.findLastMarker("log/"),
              () -> failing.putIfAbsent("log/1", new byte[1]),
              () -> failing.delete("log/1"));
      for (ThrowingCallable operation : operations) {
        assertThatIOException()
            .isThrownBy(operation)
            .withMessageContainingAll(lake.toUri("log/"), reason)
            .withMessageNotContaining("\n");
      }
    }
  }
}
