package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Objects;

/**
 * One run of a node's process.
 *
 * @param incarnation a random number that tells this run from others with the same {@code nodeId}
 * @param port the HTTP port; cluster traffic uses the next one
 * @param region groups the readers that share one stream from the core
 * @param featureLevels those of its release
 */
public record Member(
    String nodeId,
    long incarnation,
    String host,
    int port,
    List<Role> roles,
    boolean https,
    String region,
    FeatureLevelRange featureLevels) {
  public static final String DEFAULT_REGION = "default";

  /** The stages of the data flow that a node can run. */
  public enum Role {
    INGEST,
    MERGE,
    SERVE
  }

  /** Release 1 stored no region, and releases 1 to 3 no feature levels. */
  public Member {
    region = Objects.requireNonNullElse(region, DEFAULT_REGION);
    featureLevels = Objects.requireNonNullElse(featureLevels, FeatureLevelRange.UNADVERTISED);
  }

  /** Describes a process of this release. */
  public Member(
      String nodeId,
      long incarnation,
      String host,
      int port,
      List<Role> roles,
      boolean https,
      String region) {
    this(nodeId, incarnation, host, port, roles, https, region, FeatureLevelRange.SUPPORTED);
  }

  public Member(String nodeId, long incarnation, String host, int port, List<Role> roles) {
    this(nodeId, incarnation, host, port, roles, false, DEFAULT_REGION);
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }

  /** Returns whether the node only serves, and so takes no part in a commit. */
  @JsonIgnore
  public boolean isReader() {
    return roles.size() == 1 && hasRole(Role.SERVE);
  }

  public int clusterPort() {
    return port + 1;
  }

  public String formatUrl() {
    return (https ? "https://" : "http://") + HostAndPort.fromParts(host, port);
  }
}
