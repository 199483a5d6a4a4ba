package io.snaproll.node.process;

import io.snaproll.ingest.kafka.KafkaSettings;
import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.lake.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of the {@code node} command. */
public record NodeOptions(
    String lakeUri,
    String nodeId,
    Path dataDirectory,
    ListenerSettings listener,
    int port,
    List<Member.Role> roles,
    String region,
    @Nullable KafkaSettings kafka,
    Map<String, ConnectionSettings> connections) {}
