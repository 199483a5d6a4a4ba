package io.snaproll.bench;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;

/** The values of {@code --protocol}: how tiles reach snaproll. */
enum TileProtocol {
  HTTP,
  /** Each page is one {@code POST /v1/queries}. */
  PAGES,
  /** By ALPN with TLS, and with prior knowledge without it. */
  HTTP2,
  /** Prepared statements. */
  SQL,
  /** Statements with their values as literals, which the server parses. */
  SIMPLE_SQL;

  static ApplicationProtocolConfig createHttp2Negotiation() {
    return new ApplicationProtocolConfig(
        ApplicationProtocolConfig.Protocol.ALPN,
        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
        ApplicationProtocolNames.HTTP_2);
  }

  boolean isSql() {
    return this == SQL || this == SIMPLE_SQL;
  }

  int getDefaultConnectionCount() {
    return this == HTTP2 ? 300 : 6000;
  }

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
