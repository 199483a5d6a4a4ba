# A suspension counted neither as staleness nor against the lease of grants

**Found by** an independent tester, [by reading](unobservable-cases-checked.md).

**Symptom.** After its machine resumed, a node took its last observation of the log's end for fresh. It understated `staleness_ms`, and kept revoked grants for a whole further lease if it was cut off.

**Cause.** `System.nanoTime` is Linux's `CLOCK_MONOTONIC`, which stops during a suspension.

| option | verdict |
| --- | --- |
| Take the larger of the monotonic and the wall-clock age | Each forward step by NTP would refuse tiles. A relayed observation that is in flight across the suspension still looks fresh |
| A timer that looks for suspensions | Reads between the resumption and its next tick are wrong |
| Call `clock_gettime(CLOCK_BOOTTIME)` for each reading | A foreign call several times for each tile |
| **Add the suspended time to the monotonic clock, and read it once in each millisecond** | Chosen. A suspension becomes a pause, which the fault tests already cover |

A hypervisor can stop all clocks of a guest, whose kernel then knows of no suspension. The guest's wall clock is stepped later. The lease counts such a step too, because a false alarm ends with the next confirmation of the log.
That costs one reading of the wall clock for each seller's request. A step of over 16 minutes during an outage of the lake now refuses sellers.

**What remains.** After such a stop, `staleness_ms` is too low until the next confirmation. No clock has the evidence before the step.

**Tests.** `MonotonicClockTest`, with injected clocks, and `HostFaultScenarioTest.suspensionCountsAgainstTheGrantLease`. No machine was really suspended.
