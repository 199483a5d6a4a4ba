package io.snaproll.node;

import io.snaproll.access.Caller;
import io.snaproll.lake.Command.KeyedRequest;
import org.jspecify.annotations.Nullable;

/** Looks up a caller's idempotency keys in this node's state, which may be outdated. */
public final class RequestKeys {
  private RequestKeys() {}

  public static boolean isKeyCommitted(Node node, Caller caller, @Nullable String idempotencyKey) {
    return findKeySnapshotId(node, caller, idempotencyKey) != null;
  }

  /** Returns the snapshot that committed the key, or null. */
  public static @Nullable Long findKeySnapshotId(
      Node node, Caller caller, @Nullable String idempotencyKey) {
    return idempotencyKey == null
        ? null
        : node.getCluster().state().findKeySnapshotId(createRequest(caller, idempotencyKey, 0));
  }

  /** Like {@link #isKeyCommitted}, for a commit of the same body. */
  public static boolean isBodyCommitted(
      Node node, Caller caller, String idempotencyKey, long bodyDigest) {
    return node.getCluster().state().hasRequest(createRequest(caller, idempotencyKey, bodyDigest));
  }

  static String scopeKey(Caller caller, String idempotencyKey) {
    return caller.getPrincipal() + "/" + idempotencyKey;
  }

  /** For another operation than events, which {@code operation} names. Its body has no digest. */
  public static KeyedRequest createOperationRequest(
      String operation, Caller caller, String idempotencyKey) {
    return KeyedRequest.create(0, operation + " " + scopeKey(caller, idempotencyKey), 0);
  }

  private static KeyedRequest createRequest(Caller caller, String idempotencyKey, long bodyDigest) {
    return KeyedRequest.create(0, scopeKey(caller, idempotencyKey), bodyDigest);
  }
}
