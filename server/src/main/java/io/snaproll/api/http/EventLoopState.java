package io.snaproll.api.http;

import io.netty.util.concurrent.EventExecutor;
import io.snaproll.cluster.Sockets;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.EventLoopQuota;
import io.snaproll.runtime.ThreadPriority;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the connections of one event loop share.
 *
 * @param activeRequestCount the requests that a shutdown waits for
 */
public record EventLoopState(
    Executor executor,
    LoadShedder shedder,
    EventLoopQuota quota,
    ResponseHeads heads,
    RequestBatch batch,
    Executor pushQueue,
    AtomicInteger activeRequestCount) {
  static EventLoopState start(EventExecutor eventLoop, Environment environment) {
    eventLoop.execute(ThreadPriority::shortenCurrentTimeSlice);
    LoadShedder shedder = new LoadShedder(environment::monotonicMillis);
    // A scheduled task, unlike a submitted one, waits for the next poll of the sockets.
    Executor nextIteration =
        task -> {
          var _ = eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
        };
    EventLoopQuota quota = new EventLoopQuota(environment::monotonicMillis, nextIteration);
    ResponseHeads heads = new ResponseHeads();
    Runnable probe =
        () -> {
          shedder.beginIteration();
          quota.renewQuotas();
          heads.setTime(environment.currentTimeMillis());
        };
    var _ =
        eventLoop.scheduleWithFixedDelay(
            probe, 0, LoadShedder.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    Executor executor = Sockets.toExecutor(eventLoop);
    return new EventLoopState(
        executor,
        shedder,
        quota,
        heads,
        new RequestBatch(executor),
        new PushQueue(Sockets.toExecutor(nextIteration)),
        new AtomicInteger());
  }

  public boolean shouldRefuseQuery() {
    return shedder.shouldRefuseQuery() || quota.shouldRefuseQuery();
  }
}
