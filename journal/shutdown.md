# The thread that did not stop

## Problem

On 2 saturated cores a node sometimes had a running thread 20 s after SIGTERM. Release 1 then exited with 0, and the tests excused it below 3
processors. In `ElasticityTest` on 2 cores of a busy machine the leader took 17.6 s to stop, and the other three nodes 0.8 to 1.6 s.

## Cause

Only the leader packs files and writes Iceberg metadata. Both jobs ran at nice 10, which gets a tenth of a normal thread's share, and computed without
checking for an interrupt. `Files.readAllBytes` does not check either. To reproduce it, one node was moved to a core with busy loops as soon as
the job had started, and was sent SIGTERM. One run each, on a busy machine:

| job | time until the threads stopped, before | after |
| --- | --- | --- |
| The first Iceberg version | Over 20 s; the stack was in Iceberg's class initializers | 3.3 s |
| A pack | 12.4 s | 0.8 s |

## Options

| option | verdict |
| --- | --- |
| Do not wait for background threads | Safe for the data, but hides a thread that is really stuck. |
| Raise their priority at shutdown | An unprivileged process cannot lower a nice value. |
| Check for an interrupt in each loop and before each store operation | Chosen for our own code. |
| Normal priority | Chosen for Iceberg, whose code has no checks. Its effect on tile latency was not measured. |

A remaining thread, or an exception during the shutdown, now gives exit code 1, and the log has the stacks. In the runs with a pack the process
needed 30 s more to end after `halt`, before and after the change. A guess: the kernel frees the address space on the last thread, which had nice 10.

## The restored tests

`ElasticityTest` again takes 100 commits a step and 500 to warm up, and test nodes use C2 on every machine. With [backpressure by age](visibility-age.md),
on 2 cores that other jobs shared:

| test | result | before the first step |
| --- | --- | --- |
| `ElasticityTest`, six nodes | Passed in 384 s | Answers up to 5.5 s stale; 0.8% of the reads refused |
| `ElasticityTest`, four nodes with all shards | Passed in about 8 minutes | Up to 9.3 s stale, against 6.7 s in a run without the age limit; 0.8% refused, against 3.5% |
| `ElasticityTest`, four nodes with 2 replicas | **Failed** | Three answers lacked a commit that was over 10 s old |
| `HotSellerExpiryTest` | Passed in 117 s | Up to 3.4 s stale in the first minute; 25% of all reads refused |

That failure came while the machine's load average was 620 on 32 cores; it was 60 to 90 when the other clusters started. The leadership moved every
few seconds, and the views stood for over 10 s before a commit of 1,208 rows. Only 177 more rows lay between it and the missing commit, so there was
no backlog for admission to prevent. The run was not repeated, and this cluster has not been shown to pass on 2 cores of its own.

The margin is small in the other runs too. A serving node whose heartbeats are 1 s late counts as down, and then holds no ingest.
