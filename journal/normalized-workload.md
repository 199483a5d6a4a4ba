# The normalized workload and the Flink reference

## Problem

The main figures are now those of `examples/normalized.sql`, and the benchmark knew only the marketplace schema. It needed a generator that
stays cheap at 400,000 events/s, a model of eight views that shares no design with the operators, and Flink on the same stream.

All numbers are single runs on a 32-core AMD EPYC guest with a load average of 40 to 150 from other work. They can choose a design, and no more.

## The generator

Every row is a pure function of the seed and one `long`, as in the standard workload, so nothing stores rows. Choosing an event takes 0.04 µs and
encoding it 0.8 µs (175 bytes): a third of a core at 400,000 events/s, before HTTP.

A repeated buyer seemed to need a list of buyers for each seller. Instead, 30% of orders take both the seller and the buyer of a random earlier
order. That keeps the sellers' distribution, and needs 1.4 steps on average.

The workload's definition left these open. They affect the figures:

| question | choice |
| --- | --- |
| Are 88% and 12% shares of rows or of transactions? | Of rows, since each row is an event. |
| Who sells which products? | Each seller has 33 or 34, with Zipf(1) among them. |
| Does an order that moves to another seller keep its products? | Yes. After 16M live events the largest seller therefore had 5,595 groups of `seller_product_sales` on that day, not 34, and its top 5 is asked by 3% of all tiles. |
| Which seller changes its region? | Any, with equal probability. |
| What is a tile of regions or categories? | Half are totals of all regions, which read every shard; half are one category's series, which reads one. |

## The model

When any row of an order changes, the model subtracts the order's whole old contribution and adds the new one: 2.0 µs an event, and 1.0 GB
after 24M events. It has no join state, so it cannot share a mistake with the operators. A test compares all eight views with PostgreSQL,
with the requests in random order.

Regions and categories are recomputed for each check, so restatements need no logic at all. The price is the check: 16 ms for regions, 36 ms for top
products and 188 ms for a category. At the usual four samples a second, the checker would have needed more than a core, so the last two are sampled once a second.

## Flink

Flink's upsert tables take a key's last row, whatever its version. A `ROW_NUMBER` over each table would apply the versions, but would change Flink's plan,
probably for the worse (not measured). The generator drops those 2% of rows for it instead, and Flink is credited with them.

Flink has no snapshot to wait for. Its mini-batches end with watermarks of the wall clock, and every operator flushes at one, so a request is visible when
all sinks have a watermark beyond the time at which the sources emitted it. The sinks append changes to files, from which the benchmark rebuilds the views.

| run, after 2,000,000 events of history | CPU µs per event | state bytes per event |
| --- | --- | --- |
| `bench --server flink --ingest 5000`, JDK 25; parsing JSON is 1.3 µs of it | 125 | 242 |
| A stand-alone job with the same options and a generator inside it, JDK 17, on other cores in the same minutes | 168 | |

The stand-alone job took 63 to 67 µs and 220 bytes on a quiet machine, so the load doubled the times. The pair shows only that the reference is not the slower one.
All eight of Flink's views equalled the model, in 2,719,977 groups.

## The first runs

No rate below is a result: the load average was 60 to 260, and other processes and the hypervisor took a third to a half of the cores of the one profiled run at full size.
No answer was wrong in any run that ended.

| run, after the full history unless stated | load average | outcome |
| --- | --- | --- |
| Three nodes, 87,000 events/s, 20,000 tiles/s | 230 to 260 | 5,000 to 20,000 events/s were acknowledged. A request got 429 for two minutes, which ended the run without a final check. |
| The same with 10,000 tiles/s, on a later build | 60 to 70 | 71,000 events/s, visible p99 4.3 s. All 13 tile types and 6,299,558 groups equalled the model. |
| One node, `--events-only search --duration 10s` | 80 to 130 | 21,709 events/s passed, on 2.1 of its 4 cores. 6,009,395 groups equalled the model, and `verify` passed. |
| Tail drills `kill-leader`, `wipe-follower`, `old-tag`, `analysts`; 6,000 sellers, 3,000 events/s | 130 to 200 | 70,312 samples and the final state equalled the model. The killed node needed 65 s to be current. |

The one node's last step took 100 µs an event: `merge` 25, `checkpoint-write` 22, `apply` 14, `ingest-write` 8, and the JIT compiler 5. `merge` and `apply` are single threads.
It wrote 48 MB/s to disk, about 2,200 bytes for an event of 175. Its state was 35 bytes an event in the key index and 63 in the operators, against Flink's 242.
Flink's includes the aggregates, which here are in the rollups and not counted.

The rule for a step with tiles first omitted the limit on `send to visible`, because the standard workload has none. The second run's 4.3 s showed it.
