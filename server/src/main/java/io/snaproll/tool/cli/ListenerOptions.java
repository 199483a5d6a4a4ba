package io.snaproll.tool.cli;

import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.ServerCertificate.PemFiles;
import io.snaproll.api.http.CorsPolicy;
import io.snaproll.cluster.GrantLease;
import io.snaproll.node.process.ListenerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code node} and {@code cluster} that decide who can reach a node. */
final class ListenerOptions {
  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "Address to listen on. Any but a loopback address needs --secret-file.")
  private String host = "127.0.0.1";

  @Option(
      names = "--advertise-host",
      paramLabel = "NAME",
      description =
          "Name under which others reach a node. Default: --host, or the machine's name for"
              + " 0.0.0.0.")
  private @Nullable String advertiseHost;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "Shared secret. Clients then need tokens, and nodes use mutual TLS.")
  private @Nullable Path secretFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "PEM certificate chain for HTTPS.")
  private @Nullable Path certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "PEM private key for HTTPS.")
  private @Nullable Path keyFile;

  @Option(
      names = "--cors-origin",
      paramLabel = "ORIGIN",
      description = "An origin whose web pages may call the API. Repeatable; needs --secret-file.")
  private List<String> corsOrigins = new ArrayList<>();

  @Option(
      names = "--grant-lease",
      paramLabel = "DURATION",
      description = "How long a node that cannot confirm its grants answers sellers. Default: 16m.")
  private @Nullable Duration grantLease;

  @Mixin private ProviderOptions providerOptions = new ProviderOptions();

  ListenerSettings loadSettings() throws IOException {
    if (grantLease != null
        && (grantLease.compareTo(Duration.ofSeconds(5)) < 0
            || grantLease.compareTo(Duration.ofDays(7)) > 0)) {
      throw new IllegalArgumentException("--grant-lease must be between 5s and 7d");
    }
    if (secretFile == null && !corsOrigins.isEmpty()) {
      throw new IllegalArgumentException(
          "--cors-origin needs --secret-file; otherwise its pages would be admins");
    }
    InetAddress address = resolveHost();
    if (secretFile == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "--host '%s' is not a loopback address; add --secret-file, or use 127.0.0.1"
              .formatted(host));
    }
    if ((certificateFile == null) != (keyFile == null)) {
      throw new IllegalArgumentException("--tls-cert and --tls-key must be given together");
    }
    return new ListenerSettings(
        address,
        advertiseHost != null
            ? advertiseHost
            : address.isAnyLocalAddress() ? getMachineName() : host,
        secretFile == null ? null : Secrets.read(secretFile),
        providerOptions.loadProvider(),
        certificateFile == null || keyFile == null
            ? null
            : new ServerCertificate(new PemFiles(certificateFile, keyFile)),
        new CorsPolicy(corsOrigins),
        grantLease == null ? GrantLease.DEFAULT_DURATION : grantLease);
  }

  /** Returns the arguments that give a child process the same options. */
  List<String> formatArguments() {
    List<String> arguments = new ArrayList<>();
    addArgument(arguments, "--host", host);
    addArgument(arguments, "--advertise-host", advertiseHost);
    addArgument(arguments, "--secret-file", secretFile);
    addArgument(arguments, "--tls-cert", certificateFile);
    addArgument(arguments, "--tls-key", keyFile);
    addArgument(
        arguments, "--grant-lease", grantLease == null ? null : grantLease.toMillis() + "ms");
    corsOrigins.forEach(origin -> addArgument(arguments, "--cors-origin", origin));
    providerOptions.addArguments(arguments);
    return arguments;
  }

  static void addArgument(List<String> arguments, String name, @Nullable Object value) {
    if (value != null) {
      arguments.add(name + "=" + value);
    }
  }

  private InetAddress resolveHost() {
    if (host.isEmpty()) {
      throw new IllegalArgumentException("--host must not be empty");
    }
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("--host '" + host + "' does not resolve", e);
    }
  }

  private String getMachineName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(
          "--host '%s' needs --advertise-host, because the machine's name does not resolve"
              .formatted(host),
          e);
    }
  }
}
