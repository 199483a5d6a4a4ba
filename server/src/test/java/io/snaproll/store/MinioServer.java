package io.snaproll.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.cluster.LocalCluster;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A MinIO process on loopback with one bucket. {@code .ci/run} puts MinIO on the PATH. */
final class MinioServer implements AutoCloseable {
  static final String BUCKET = "lakes";
  static final String ACCESS_KEY = "snaproll";
  private static final String SECRET_KEY = "snaproll-secret";
  private static final Region REGION = Region.EU_WEST_1;

  static {
    System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
  }

  private final int port;
  private final Process process;
  private final S3Client client;

  /** Skips the calling test if MinIO is not installed. */
  MinioServer(Path directory) throws Exception {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "minio"))),
        "minio is not on the PATH");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    ProcessBuilder builder =
        new ProcessBuilder(
                "minio", "server", "data", "--certs-dir", "certs", "--address", "127.0.0.1:" + port)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_SITE_REGION",
                REGION.id(),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    process = builder.start();
    client = configureClient(port).build();
    try {
      LocalCluster.waitUntil(this::tryCreateBucket, Duration.ofMinutes(1));
    } catch (Exception | AssertionError e) {
      close();
      throw e;
    }
  }

  int getPort() {
    return port;
  }

  S3Client getClient() {
    return client;
  }

  /** Returns the production settings with explicit credentials, so that none are looked up. */
  static S3ClientBuilder configureClient(int port) {
    return S3Clients.createBuilder(null)
        .endpointOverride(URI.create("http://localhost:" + port))
        .region(REGION)
        .credentialsProvider(createCredentials(ACCESS_KEY, SECRET_KEY));
  }

  static StaticCredentialsProvider createCredentials(String accessKey, String secretKey) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey));
  }

  static S3Location allocateLocation() {
    return new S3Location(BUCKET, "tests/" + UUID.randomUUID() + "/");
  }

  private boolean tryCreateBucket() {
    try {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException e) {
      return S3Errors.hasCode(e, "BucketAlreadyOwnedByYou");
    }
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
