package io.snaproll.lake;

import java.util.List;
import java.util.Map;

/** Puts a lake that has no log into a phase of an erasure. */
public final class ErasurePhases {
  private ErasurePhases() {}

  public static void setPhase(Lake lake, Erasures.Phase phase) {
    lake.catalog()
        .publishErasures(
            new Erasures(1, Erasures.NONE.last(), phase, 0, 0, 0, 0, 0, Map.of(), List.of(), null));
  }
}
