package io.snaproll.api.http;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.snaproll.access.Caller;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;

/**
 * Admits every local program to a node without a secret, except a browser that acts for a page of
 * another origin. Such a page shows in {@code Origin} or {@code Sec-Fetch-Site}; one whose DNS name
 * was rebound to this machine looks same-origin, and shows only in {@code Host}.
 */
public final class SameOriginAuthenticator implements HttpAuthenticator {
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  private final String advertiseHost;

  /** Spares the parse on nearly every request. A race between threads only repeats it. */
  private String acceptedHost = "localhost";

  public SameOriginAuthenticator(String advertiseHost) {
    this.advertiseHost = advertiseHost;
  }

  @Override
  public Caller authenticate(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (host != null && !host.equals(acceptedHost)) {
      if (isForeignHost(host)) {
        throw refuse("Host", host);
      }
      acceptedHost = host;
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !Ascii.equalsIgnoreCase(origin, "http://" + host)
        && !Ascii.equalsIgnoreCase(origin, "https://" + host)) {
      throw refuse("Origin", origin);
    }
    String site = headers.get(FETCH_SITE);
    if (site != null && !site.equals("same-origin") && !site.equals("none")) {
      throw refuse("Sec-Fetch-Site", site);
    }
    return Caller.LOCAL;
  }

  /**
   * Returns whether a stranger can control the name: in the DNS, by a search domain or by LLMNR.
   */
  private boolean isForeignHost(String hostAndPort) {
    String name;
    try {
      name = Ascii.toLowerCase(HostAndPort.fromString(hostAndPort).getHost());
    } catch (IllegalArgumentException e) {
      return true;
    }
    return !name.equals("localhost")
        && !NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name)
        && !name.endsWith(".localhost")
        && !Ascii.equalsIgnoreCase(name, advertiseHost);
  }

  private static RequestException refuse(String headerName, String value) {
    return RequestException.forbidden(
        "%s %s is another origin, which a node without --secret-file does not serve"
            .formatted(headerName, ValueText.quote(value)));
  }
}
