package io.snaproll.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A new secret and a self-signed certificate for the servers of one run. Needs openssl. */
record LocalSecrets(Path secretFile, Path certificateFile, Path keyFile) {
  static LocalSecrets createFiles(ProcessGroup processes) throws IOException, InterruptedException {
    Path secretFile = processes.getDirectory().resolve("secret");
    Path certificateFile = secretFile.resolveSibling("tls.pem");
    // HAProxy finds the key of a certificate by this suffix.
    Path keyFile = secretFile.resolveSibling("tls.pem.key");
    processes.runCommand("openssl", "rand", "-hex", "-out", secretFile.toString(), "32");
    processes.runCommand(
        "openssl",
        "req",
        "-x509",
        "-nodes",
        "-newkey=ec",
        "-pkeyopt=ec_paramgen_curve:P-256",
        "-subj=/CN=localhost",
        "-addext=subjectAltName=IP:127.0.0.1",
        "-keyout=" + keyFile,
        "-out=" + certificateFile);
    return new LocalSecrets(secretFile, certificateFile, keyFile);
  }

  List<String> listTlsOptions() {
    return List.of("--tls-cert", certificateFile.toString(), "--tls-key", keyFile.toString());
  }

  /** The variables with which a client is an admin. */
  Map<String, String> createClientEnvironment() {
    return Map.of(
        "SNAPROLL_TOKEN", new SellerTokens(secretFile).issueRoleToken("admin", "bench"),
        "SNAPROLL_CA_FILE", certificateFile.toString());
  }

  /** Returns the HTTPS endpoints on the hosts and ports of {@code nodeUrls}. */
  ClusterEndpoints createEndpoints(List<URI> nodeUrls) {
    List<URI> urls =
        nodeUrls.stream().map(url -> URI.create("https://" + url.getAuthority())).toList();
    return new ClusterEndpoints(
        urls,
        urls,
        Credentials.readEnvironment(createClientEnvironment()),
        new SellerTokens(secretFile));
  }
}
