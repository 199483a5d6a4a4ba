package io.snaproll.common;

import com.google.common.net.InetAddresses;

/** Classifies host names without resolving them. */
public final class Hosts {
  private Hosts() {}

  /** An IPv6 address may have brackets. */
  public static boolean isLoopback(String host) {
    String address = host.replaceFirst("^\\[(.*)]$", "$1");
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(address)
            && InetAddresses.forString(address).isLoopbackAddress());
  }
}
