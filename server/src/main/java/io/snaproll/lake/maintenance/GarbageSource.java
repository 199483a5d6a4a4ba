package io.snaproll.lake.maintenance;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A kind of derived object that expires, such as checkpoints or change log segments. */
public interface GarbageSource {
  /**
   * Returns keys that may be deleted in any order and after any delay. May block on the store.
   * Calls do not overlap on one node, but two nodes may call at once.
   */
  List<String> listGarbage() throws IOException;

  /** Completes with those keys of the last listing that may be deleted now. */
  default CompletableFuture<List<String>> confirmGarbage(List<String> keys) {
    return CompletableFuture.completedFuture(keys);
  }
}
