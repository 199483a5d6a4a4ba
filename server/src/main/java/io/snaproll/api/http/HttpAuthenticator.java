package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.snaproll.access.Caller;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.common.RequestException;

/** Identifies the sender of an HTTP request by its headers. Thread-safe. */
public interface HttpAuthenticator {
  /** Returns the caller, or throws the refusal. */
  Caller authenticate(HttpHeaders headers);

  /** Requires {@code Authorization: Bearer TOKEN}. */
  static HttpAuthenticator ofBearerTokens(TokenAuthenticator tokens) {
    String prefix = "Bearer ";
    return headers -> {
      String value = headers.get(HttpHeaderNames.AUTHORIZATION);
      if (value == null || !value.regionMatches(true, 0, prefix, 0, prefix.length())) {
        throw RequestException.unauthenticated(
            "the request has no `Authorization: Bearer TOKEN` header; `snaproll token` prints one");
      }
      return tokens.authenticate(value.substring(prefix.length()).stripLeading());
    };
  }
}
