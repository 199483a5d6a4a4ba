package io.snaproll.acceptance.harness;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Node processes that each have their own {@code --lake}. Closing it kills them. */
public final class IndependentNodes implements AutoCloseable {
  /** A value of {@code --lake}, with the JVM options that a process needs to reach it. */
  public record LakeLocation(String uri, List<String> javaOptions) {
    private List<String> listAllJavaOptions() {
      List<String> options = new ArrayList<>(Launcher.SMALL_JVM_OPTIONS);
      options.addAll(javaOptions);
      return options;
    }

    /** Runs {@code snaproll <name> --lake <uri> <arguments>}, which must succeed. */
    public void runCommand(String name, Object... arguments) {
      List<Object> command = new ArrayList<>(List.of(name, "--lake", uri));
      command.addAll(List.of(arguments));
      Launcher.runScriptWithJavaOptions(Launcher.SCRIPT, listAllJavaOptions(), command)
          .requireSuccess(name);
    }
  }

  private final Path directory;
  private final PortRange ports = PortRange.reserveRange();
  private final List<Node> nodes = new ArrayList<>();

  public IndependentNodes(Path directory) {
    this.directory = directory;
  }

  /** Starts a node with every role, and does not wait for it. */
  public Node startNode(String id, LakeLocation lake) {
    Node node =
        new Node(
            id,
            Cluster.ALL_ROLES,
            ports.getHttpPort(nodes.size()),
            null,
            directory,
            lake.listAllJavaOptions(),
            List.of("--lake", lake.uri()));
    nodes.add(node);
    node.startProcess();
    return node;
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    ports.close();
  }
}
