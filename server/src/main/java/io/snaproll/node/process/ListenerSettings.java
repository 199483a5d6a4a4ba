package io.snaproll.node.process;

import io.snaproll.access.IdentityProvider;
import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.api.http.CorsPolicy;
import java.net.InetAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens, and how it protects its ports.
 *
 * @param secrets if it is null, {@code address} is a loopback address, and callers need a token
 *     only with a {@code provider}
 * @param certificate null if clients use plain HTTP
 */
public record ListenerSettings(
    InetAddress address,
    String advertiseHost,
    @Nullable Secrets secrets,
    @Nullable IdentityProvider provider,
    @Nullable ServerCertificate certificate,
    CorsPolicy corsPolicy,
    Duration grantLease) {}
