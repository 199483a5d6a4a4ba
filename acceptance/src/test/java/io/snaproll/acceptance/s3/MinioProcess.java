package io.snaproll.acceptance.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A MinIO on loopback with one bucket, and a client that shares nothing with the product's. */
final class MinioProcess implements AutoCloseable {
  static final String BUCKET = "lakes";
  private static final String ACCESS_KEY = "snaproll";
  private static final String SECRET_KEY = "snaproll-secret";
  private static final String REGION = "us-east-1";

  private final Path directory;
  private final PortRange ports;
  private final String address;
  private Process process;

  /** Skips the calling test if MinIO is not installed; {@code .ci/run} puts it on the PATH. */
  MinioProcess() {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "minio"))),
        "minio is not on the PATH");
    directory = Launcher.createRunDirectory("minio");
    ports = PortRange.reserveRange();
    address = "127.0.0.1:" + ports.getHttpPort(0);
    startProcess();
    Waiting.waitUntil("MinIO creates a bucket", () -> sendRequest("", "-X", "PUT").exitCode() == 0);
  }

  void startProcess() {
    ProcessBuilder builder =
        new ProcessBuilder("minio", "server", "data", "--certs-dir", "certs", "--address", address)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("minio.log").toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", ACCESS_KEY,
                "MINIO_ROOT_PASSWORD", SECRET_KEY,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getPort() {
    return ports.getHttpPort(0);
  }

  Path getBucketDirectory() {
    return directory.resolve("data").resolve(BUCKET);
  }

  void killProcess() {
    Launcher.killProcessTree(process);
  }

  /** Returns the AWS SDK's settings as environment variables. */
  Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL", "http://" + address,
        "AWS_REGION", REGION,
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
        "AWS_EC2_METADATA_DISABLED", "true");
  }

  /** Returns the same settings as system properties. */
  List<String> getJavaOptions() {
    return List.of(
        "-Daws.endpointUrl=http://" + address,
        "-Daws.region=" + REGION,
        "-Daws.accessKeyId=" + ACCESS_KEY,
        "-Daws.secretAccessKey=" + SECRET_KEY,
        "-Daws.disableEc2Metadata=true");
  }

  /** Sends a signed request for {@code path} below the bucket. */
  Launcher.Result sendRequest(String path, String... curlOptions) {
    List<String> command = new ArrayList<>(List.of("curl", "--fail", "--silent", "--show-error"));
    command.addAll(List.of("--noproxy", "*", "--user", ACCESS_KEY + ":" + SECRET_KEY));
    command.addAll(List.of("--aws-sigv4", "aws:amz:" + REGION + ":s3"));
    command.addAll(List.of(curlOptions));
    command.add("http://" + address + "/" + BUCKET + path);
    return Launcher.runToCompletion(new ProcessBuilder(command));
  }

  @Override
  public void close() {
    killProcess();
    ports.close();
  }
}
