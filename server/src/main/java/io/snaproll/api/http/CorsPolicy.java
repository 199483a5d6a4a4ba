package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The origins whose pages may call the API. They send bearer tokens, so no cookie is allowed. */
public record CorsPolicy(List<String> origins) {
  static final CorsPolicy NONE = new CorsPolicy(List.of());

  public CorsPolicy {
    for (String origin : origins) {
      if (!origin.matches("https?://[a-z0-9.:\\[\\]-]+")) {
        throw new IllegalArgumentException(
            "--cors-origin '%s' is not an origin such as https://sellers.example.com, in lowercase and without a path"
                .formatted(origin));
      }
    }
  }

  /** Returns null unless {@code head} is a preflight request of one of the origins. */
  @Nullable ApiResponse answerPreflight(HttpRequest head) {
    return head.method().equals(HttpMethod.OPTIONS) && findOrigin(head) != null
        ? ApiResponse.ofNoContent()
            .withHeader("access-control-allow-methods", "*")
            .withHeader("access-control-allow-headers", "authorization, *")
            .withHeader("access-control-max-age", "7200")
        : null;
  }

  ApiResponse addHeaders(HttpRequest head, ApiResponse response) {
    String origin = origins.isEmpty() ? null : findOrigin(head);
    return origin == null
        ? response
        : response
            .withHeader("access-control-allow-origin", origin)
            .withHeader("access-control-expose-headers", "*")
            .withHeader("vary", "origin");
  }

  private @Nullable String findOrigin(HttpRequest head) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    return origin != null && origins.contains(origin) ? origin : null;
  }
}
