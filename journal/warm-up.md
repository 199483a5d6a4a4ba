# Warm-up before readiness

[Queries generated from the schema](restart.md#warm-up) have since replaced the sample.

At 150,000 queries/s on three nodes of 4 cores, a restarted node got 50,000 queries/s as soon as it was ready. It ran them
interpreted, the backlog took the processors from the compiler, and tiles timed out.

| option | result |
| --- | --- |
| The JDK's ahead-of-time cache | No gain ([recovery](recovery.md#warm-up)). |
| Queries generated from the schema | Not built. A mix that differs from the real one compiles other branches, and the node cannot know whether it needs a warm-up at all. |
| A lower priority for the compiler | Not built. It would starve the compiler exactly when a cold node is saturated. |
| Replaying a sample of a peer's recent queries (chosen) | See below. An idle cluster offers no sample, and neither does one whose nodes all restarted, so those start as fast as before. |

`bench --query-rate 150000 --warm-up 30s --duration 12s --drills kill-follower`, alternately, on an idle guest with 32 vCPUs:

| | without | with |
| --- | --- | --- |
| Unanswered in the 5 s after readiness | 1.07%, 0.91%, 0 | 0, 0, 0 |
| Page p99 in those 5 s, ms | infinite, infinite, 1,962 | 199, 344, 201 |
| Time to ready, s | 11.6, 10.5, 10.5 | 18.8, 20.2, 21.2 |
| Page p99 on the two survivors, which the change does not affect, ms | 194, 73, 60 | 368, 77, 55 |

That build replayed up to 100,000 queries and always reached the limit of 10 s, after 54,000 to 60,000. The expected 3 to 4 s
were a wrong guess: one connection waits for two wake-ups and for each scan. The replay is now one second of the peer's traffic, which
is still 10 s in this drill, and less at the rates that need it less. The remaining 200 ms are probably the new connections and
deoptimizations; that was not profiled.
