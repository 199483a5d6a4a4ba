package io.snaproll.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Takes the clients' statistics every second, on a thread of its own, from its creation on. */
final class TimelineRecorder implements AutoCloseable {
  private final QueryLoad queryLoad;
  private final EventStream events;
  private final LoadBalancer balancer;
  private final List<Timeline.Second> seconds = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("timeline").daemon().factory());
  private Map<String, Long> previousAnswerCounts;
  private long secondStartNanos;

  TimelineRecorder(QueryLoad queryLoad, Workload workload, LoadBalancer balancer) {
    this.queryLoad = queryLoad;
    this.balancer = balancer;
    events = workload.events;
    previousAnswerCounts = balancer.readAnswerCounts();
    queryLoad.takeStats();
    events.takeStats();
    secondStartNanos = System.nanoTime();
    var _ =
        timer.scheduleAtFixedRate(
            workload.monitor.supervise(this::recordSecond), 1, 1, TimeUnit.SECONDS);
  }

  /** Ends the last second early. */
  Timeline finishTimeline() {
    close();
    recordSecond();
    return new Timeline(List.copyOf(seconds));
  }

  private void recordSecond() {
    long endNanos = System.nanoTime();
    Map<String, Long> totalCounts = balancer.readAnswerCounts();
    Map<String, Long> answerCounts = new HashMap<>(totalCounts);
    previousAnswerCounts.forEach((nodeId, count) -> answerCounts.merge(nodeId, -count, Long::sum));
    seconds.add(
        new Timeline.Second(
            secondStartNanos, queryLoad.takeStats(), events.takeStats(), answerCounts));
    previousAnswerCounts = totalCounts;
    secondStartNanos = endNanos;
  }

  @Override
  public void close() {
    timer.close();
  }
}
