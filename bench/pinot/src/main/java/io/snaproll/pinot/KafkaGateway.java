package io.snaproll.pinot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/**
 * A Kafka broker, and an HTTP endpoint that appends each line of a request to its topic. A line is
 * the record's key, a tab and its value. The arguments are a directory and the first of three
 * ports: HTTP, broker, controller.
 */
public final class KafkaGateway {
  private static final String TOPIC = "events";
  private static final int PARTITION_COUNT = 4;

  private KafkaGateway() {}

  public static void main(String[] args) throws Exception {
    int httpPort = Integer.parseInt(args[1]);
    String brokerAddress = "127.0.0.1:" + (httpPort + 1);
    startBroker(Path.of(args[0]), brokerAddress, "127.0.0.1:" + (httpPort + 2));
    Map<String, Object> settings =
        Map.of("bootstrap.servers", brokerAddress, "enable.metrics.push", false, "batch.size", 1 << 18);
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1))).all().get();
    }
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), httpPort), 512);
    server.createContext("/", exchange -> appendRecords(exchange, producer));
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  private static void startBroker(Path directory, String brokerAddress, String controllerAddress)
      throws IOException {
    String settings =
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%s,CONTROLLER://%s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%2$s
        offsets.topic.replication.factor=1
        log.dirs=%s
        """
            .formatted(brokerAddress, controllerAddress, directory.resolve("kafka"));
    String file = Files.writeString(directory.resolve("kafka.properties"), settings).toString();
    StorageTool.execute(
        new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config", file}, System.out);
    KafkaConfig config = KafkaConfig.fromProps(Utils.loadProps(file));
    new KafkaRaftServer(config, Time.SYSTEM).startup();
  }

  private static void appendRecords(HttpExchange exchange, KafkaProducer<String, String> producer)
      throws IOException {
    try (exchange) {
      List<Future<RecordMetadata>> appends =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8)
              .lines()
              .map(line -> line.split("\t", 2))
              .map(fields -> producer.send(new ProducerRecord<>(TOPIC, fields[0], fields[1])))
              .toList();
      for (Future<RecordMetadata> append : appends) {
        append.get();
      }
      exchange.sendResponseHeaders(200, -1);
    } catch (InterruptedException | ExecutionException e) {
      throw new IOException(e);
    }
  }
}
