package io.snaproll.lake.maintenance;

import java.io.IOException;
import java.util.List;

/** A kind of derived object that expires, such as checkpoints or change log segments. */
public interface GarbageSource {
  /**
   * Returns keys that may be deleted in any order and after any delay. May block on the store.
   * Calls do not overlap on one node, but two nodes may call at once.
   */
  List<String> listGarbage() throws IOException;
}
