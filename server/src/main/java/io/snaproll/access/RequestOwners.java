package io.snaproll.access;

import io.snaproll.runtime.MemoryPool;

/**
 * Decides whose share of a node's memory, threads and connections a request uses: that of its
 * principal, or of its connection on a node without tokens, which has only one principal.
 */
@SuppressWarnings("ReferenceEquality") // A token can describe a caller that equals Caller.LOCAL.
public final class RequestOwners {
  private RequestOwners() {}

  public static String formatName(Caller caller, int connectionId) {
    return caller == Caller.LOCAL ? "connection/" + connectionId : caller.getPrincipal().toString();
  }

  /** Returns equal values for equal owners, without allocating. */
  public static int computeHash(Caller caller, int connectionId) {
    if (caller == Caller.LOCAL) {
      return connectionId;
    }
    RowFilter filter = caller.filter();
    return (filter == null ? caller.subject() : filter.valueText()).hashCode()
        ^ caller.role().hashCode();
  }

  public static MemoryPool selectQueryPool(Caller caller) {
    return caller.role() == AccessRole.SELLER ? MemoryPool.SELLER_QUERIES : MemoryPool.QUERIES;
  }
}
