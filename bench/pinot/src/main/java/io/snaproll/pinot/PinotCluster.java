package io.snaproll.pinot;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.pinot.common.utils.ZkStarter;
import org.apache.pinot.spi.plugin.PluginManager;
import org.apache.pinot.spi.services.ServiceRole;
import org.apache.pinot.tools.service.PinotServiceManager;

/**
 * ZooKeeper and Pinot's controller, broker and server in one process. The arguments are a directory
 * and the broker's port P. The controller takes P+1, ZooKeeper P+2 and the server P+10 to P+12. The
 * file {@code pinot-ready} appears in the directory once all of them run.
 */
public final class PinotCluster {
  private static final String HOST = "127.0.0.1";
  private static final int NO_ADMIN_PORT = -1;

  private PinotCluster() {}

  public static void main(String[] args) throws Exception {
    String directory = args[0];
    int port = Integer.parseInt(args[1]);
    ZkStarter.startLocalZkServer(port + 2, directory + "/zookeeper");
    PluginManager.get().init();
    var manager = new PinotServiceManager(HOST + ":" + (port + 2), "bench", HOST, NO_ADMIN_PORT);
    manager.startRole(
        ServiceRole.CONTROLLER,
        new HashMap<>(
            Map.of(
                "controller.host", HOST,
                "controller.port", port + 1,
                "controller.data.dir", directory + "/controller")));
    manager.startRole(
        ServiceRole.BROKER,
        new HashMap<>(
            Map.of(
                "pinot.broker.hostname", HOST,
                "pinot.query.runner.hostname", HOST,
                "pinot.broker.client.queryPort", port)));
    manager.startRole(
        ServiceRole.SERVER,
        new HashMap<>(
            Map.of(
                "pinot.server.netty.host", HOST,
                "pinot.server.netty.port", port + 10,
                "pinot.server.adminapi.port", port + 11,
                "pinot.server.grpc.port", port + 12,
                "pinot.server.instance.dataDir", directory + "/segments",
                "pinot.server.instance.segmentTarDir", directory + "/segment-archives")));
    Files.createFile(Path.of(directory, "pinot-ready"));
  }
}
