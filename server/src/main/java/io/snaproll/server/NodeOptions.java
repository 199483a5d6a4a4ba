package io.snaproll.server;

import io.snaproll.lake.Member;
import java.nio.file.Path;
import java.util.List;

/** The options of the {@code node} command. */
public record NodeOptions(
    String lakeUri,
    String nodeId,
    Path dataDirectory,
    ListenerSettings listener,
    int port,
    List<Member.Role> roles) {}
