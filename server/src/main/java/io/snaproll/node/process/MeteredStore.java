package io.snaproll.node.process;

import com.google.common.base.CaseFormat;
import com.google.common.reflect.Reflection;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.runtime.Interrupts;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times each operation of a store and counts its failures. An operation is a method of {@link
 * ObjectStore} that declares IOException; a proxy covers them all, at a cost far below that of I/O.
 * None starts on an interrupted thread, because the JDK reads whole files uninterruptibly.
 */
final class MeteredStore {
  private MeteredStore() {}

  static ObjectStore wrap(ObjectStore store, PrometheusRegistry registry) {
    Histogram durations =
        Histogram.builder()
            .name("snaproll_store_request_duration_seconds")
            .help("Time of the lake operations of this node, failed ones included")
            .labelNames("operation")
            .classicOnly()
            .classicUpperBounds(0.0005, 0.002, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30)
            .withoutExemplars()
            .register(registry);
    Counter errors =
        Counter.builder()
            .name("snaproll_store_errors_total")
            .help("Lake operations of this node that failed")
            .labelNames("operation")
            .withoutExemplars()
            .register(registry);
    Map<Method, String> operationsByMethod = new HashMap<>();
    for (Method method : ObjectStore.class.getMethods()) {
      if (List.of(method.getExceptionTypes()).contains(IOException.class)) {
        String operation = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, method.getName());
        operationsByMethod.put(method, operation);
        durations.initLabelValues(operation);
        errors.initLabelValues(operation);
      }
    }
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          String operation = operationsByMethod.get(method);
          if (operation != null) {
            Interrupts.checkNotInterrupted();
          }
          try (var _ = operation == null ? null : durations.labelValues(operation).startTimer()) {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            if (operation != null) {
              errors.labelValues(operation).inc();
            }
            throw e.getCause();
          }
        });
  }
}
