package io.snaproll.schema;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A flow, which runs once, and the views that have it. Only a flow into an arrangement can have
 * several.
 */
public record SharedFlow(Projection projection, List<View> views) {
  /** Returns the distinct flows of {@code views}, in the order of their first occurrence. */
  public static List<SharedFlow> listDistinct(
      List<View> views, Function<View, List<Projection>> flowsOfView) {
    Map<Object, SharedFlow> flows = new LinkedHashMap<>();
    for (View view : views) {
      for (Projection flow : flowsOfView.apply(view)) {
        Arrangement target = flow.findTarget();
        Object id = target == null ? flow : List.of(target.id(), flow.flowIndex());
        flows.computeIfAbsent(id, _ -> new SharedFlow(flow, new ArrayList<>())).views().add(view);
      }
    }
    return List.copyOf(flows.values());
  }
}
