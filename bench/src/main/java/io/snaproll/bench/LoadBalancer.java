package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A HAProxy that runs {@code deploy/haproxy.cfg} unchanged. Needs haproxy on the PATH. */
record LoadBalancer(URI url, Path statsSocket, ProcessHandle process) {
  static final int NODE_COUNT = 3;
  private static final int PORT_OFFSET = 6;
  private static final int UNPINNED_PORT_OFFSET = 30;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  /** Starts HAProxy on {@code coreCount} of this process's cores, which this process gives up. */
  static LoadBalancer start(
      BenchCluster cluster,
      BenchCluster.Options options,
      int coreCount,
      ProcessGroup processes,
      PrintWriter out)
      throws IOException, InterruptedException {
    CpuPinning pinning = new CpuPinning("HAProxy", 1, coreCount);
    LoadBalancer balancer =
        startProcess(
            cluster, options.findFreeUrl(PORT_OFFSET), pinning.getCommandPrefix(0), processes);
    pinning.pinGenerator(processes, out);
    return balancer;
  }

  /** Starts one of several, on the ports after the nodes' and on this process's cores. */
  static LoadBalancer startUnpinned(
      BenchCluster cluster, BenchCluster.Options options, int index, ProcessGroup processes)
      throws IOException, InterruptedException {
    return startProcess(
        cluster, options.findFreeUrl(UNPINNED_PORT_OFFSET + index), List.of(), processes);
  }

  private static LoadBalancer startProcess(
      BenchCluster cluster, URI url, List<String> commandPrefix, ProcessGroup processes)
      throws IOException, InterruptedException {
    String address = url.getAuthority();
    String name = "haproxy-" + url.getPort();
    Path configurationFile = processes.getDirectory().resolve(name + ".cfg");
    Files.writeString(configurationFile, ProcessGroup.readResource("/haproxy.cfg"));
    Path statsSocket = configurationFile.resolveSibling(name + ".sock");
    List<String> arguments = new ArrayList<>(commandPrefix);
    arguments.addAll(List.of("haproxy", "-db", "-f", configurationFile.toString()));
    ProcessBuilder command = processes.createCommand(arguments);
    Map<String, String> environment = command.environment();
    environment.put("SNAPROLL_BIND", address);
    String certificateFile = requireNonNull(cluster.secrets()).certificateFile().toString();
    environment.put("SNAPROLL_CERTIFICATE", certificateFile);
    environment.put("SNAPROLL_CA_FILE", certificateFile);
    environment.put("SNAPROLL_STATS_SOCKET", statsSocket.toString());
    List<URI> nodeUrls = cluster.endpoints().servingUrls();
    for (int index = 0; index < NODE_COUNT; index++) {
      environment.put("SNAPROLL_NODE" + (index + 1), nodeUrls.get(index).getAuthority());
    }
    var balancer =
        new LoadBalancer(
            URI.create("https://" + address), statsSocket, processes.startServer(name, command));
    try (ApiClient client =
        new ApiClient(List.of(balancer.url), cluster.endpoints().credentials())) {
      processes.monitor.requireWithin(READY_TIMEOUT, "HAProxy is ready", client::areAllNodesReady);
    }
    return balancer;
  }

  /** The tiles that each node has answered so far, by node id. */
  Map<String, Long> readAnswerCounts() {
    return readAnswerCounts("tiles");
  }

  /** The responses with a status of 2xx that {@code backendName} has had so far, by node id. */
  Map<String, Long> readAnswerCounts(String backendName) {
    return readStatistic(backendName, "hrsp_2xx").entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> Long.valueOf(entry.getValue())));
  }

  /** One column of HAProxy's statistics for {@code backendName}, by node id. */
  Map<String, String> readStatistic(String backendName, String columnName) {
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(statsSocket))) {
      channel.write(UTF_8.encode("show stat " + backendName + " 4 -1\n"));
      List<List<String>> rows =
          Channels.newReader(channel, UTF_8)
              .readAllAsString()
              .strip()
              .lines()
              .map(line -> List.of(line.split(",", -1)))
              .toList();
      int columnIndex = rows.getFirst().indexOf(columnName);
      return rows.stream()
          .skip(1)
          .collect(Collectors.toMap(row -> row.get(1), row -> row.get(columnIndex)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
