package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.access.Caller;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/caller}. Only the node knows which claims of a provider's token describe it. */
final class CallerEndpoint {
  record CallerBody(String role, String subject, @Nullable String filter) {}

  private CallerEndpoint() {}

  static ApiResponse describeCaller(Caller caller) {
    return ApiResponse.ofJson(
        HttpResponseStatus.OK,
        new CallerBody(
            caller.role().wireName(), caller.subject(), Objects.toString(caller.filter(), null)));
  }
}
