package io.snaproll.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A MinIO on loopback that holds the lake of one run. Needs minio on the PATH. */
record LocalMinio(URI url, ProcessHandle process) {
  static final String LAKE = "s3://lakes/bench";
  static final String ENDPOINT_VARIABLE = "AWS_ENDPOINT_URL_S3";
  private static final String ACCESS_KEY = "snaproll";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  /** Starts MinIO, and directs every later child of {@code processes} to it. */
  static LocalMinio start(URI url, ProcessGroup processes)
      throws IOException, InterruptedException {
    Path directory = processes.getDirectory().resolve("minio");
    // On a single drive, a directory is a bucket.
    Files.createDirectories(directory.resolve("data").resolve(URI.create(LAKE).getHost()));
    String secretKey = UUID.randomUUID().toString();
    ProcessBuilder command =
        new ProcessBuilder(
                "minio", "server", "data", "--certs-dir", "certs", "--address", url.getAuthority())
            .directory(directory.toFile());
    Map<String, String> environment = command.environment();
    environment.putAll(Map.of("MINIO_ROOT_USER", ACCESS_KEY, "MINIO_ROOT_PASSWORD", secretKey));
    List.of("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE")
        .forEach(name -> environment.put(name, "off"));
    ProcessHandle process = processes.startServer("minio", command);
    processes.addEnvironment(
        Map.ofEntries(
            Map.entry(ENDPOINT_VARIABLE, url.toString()),
            Map.entry("AWS_REGION", "us-east-1"),
            Map.entry("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            Map.entry("AWS_SECRET_ACCESS_KEY", secretKey),
            Map.entry("AWS_EC2_METADATA_DISABLED", "true")));
    try (ApiClient client = new ApiClient(List.of(url))) {
      processes.monitor.requireWithin(
          READY_TIMEOUT, "MinIO is ready", () -> client.isAnswered(0, "/minio/health/cluster"));
    }
    return new LocalMinio(url, process);
  }
}
