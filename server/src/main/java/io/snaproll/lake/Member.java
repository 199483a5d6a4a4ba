package io.snaproll.lake;

import com.google.common.net.HostAndPort;
import java.util.List;

/**
 * One run of a node's process.
 *
 * @param incarnation a random number that tells this run from others with the same {@code nodeId}
 * @param port the HTTP port; cluster traffic uses the next one
 */
public record Member(
    String nodeId, long incarnation, String host, int port, List<Role> roles, boolean https) {
  /** The stages of the data flow that a node can run. */
  public enum Role {
    INGEST,
    MERGE,
    SERVE
  }

  public Member(String nodeId, long incarnation, String host, int port, List<Role> roles) {
    this(nodeId, incarnation, host, port, roles, false);
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }

  public int clusterPort() {
    return port + 1;
  }

  public String formatUrl() {
    return (https ? "https://" : "http://") + HostAndPort.fromParts(host, port);
  }
}
