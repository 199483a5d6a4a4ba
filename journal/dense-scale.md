# 456M groups, a second time

The goal was 200,000 tiles/s with 174,000 events/s on machines of 16 GiB. **It is missed: two machines answered 24,000, and eight could not be started on this store.**
The first attempt is in `rollup-storage.md`, and what changed since in `mapped-rankings.md`.

## Set-up

Four ingest and merge machines of 3 vCPUs; MinIO without parity on four of 2 vCPUs, where a request took 60 to 250 ms; two serving machines of 4 vCPUs and 16 GiB with `-Xmx5g`.
Loading 462M events took 50 minutes. For the last quarter of it, and for the measurements, the merge nodes ran without pack merges (see below).

## Tiles

Pages over TLS, with least requests, in steps of 8 s, beside 173,000 events/s. Both nodes had all shards. 20 pins were held, but not read.

| tiles/s | page p99, ms |
| --- | --- |
| 16,000 | 20, 21, 26 |
| 24,000 | 39, 36, 26; pages with a top 10: 377, 388, 267 |
| 32,000 | 241, 581, 458 with 346 tiles refused |

The 500 answers that were sampled at the pins equalled the model. **Those of these steps could not be checked**, because the first writer had failed with 500 requests of unknown outcome.
Its successor amended only its own orders, all of today.

Profile at 40,000 offered: rankings 25% of the JVM's samples, point queries on the event loops 24%, the rest of the event loops 20%, apply 8%. A third of the rankings' time scans pages whose floors
are too high, and a tenth sums whole shards. 41% of a point query is `copyWords`, which waits for memory.

Roofline: a seller's tile touches 60 to 110 lines in 6 layers, 8 to 13 us if none overlap. A node took about 150 us for each tile, where one with its rollups on the heap takes 60 on such machines.
200,000 tiles/s would need 17 machines, by extrapolation.

## What went wrong

1. **Four nodes merged the same packs.** A merge of 8 GB slowed the store, the leader changed, and with it the maintainer. The former one went on, and later lost its output to the orphan boundary.
   At 347M events commits had nearly stopped; without pack merges the load resumed at 200,000 events/s. A merge now ends when its node stops being the maintainer. That was not run at this size.
2. **Six new nodes at once stopped the commits** for over 100 s. They answered after 17 to 26 s, through the old owners, and were ready after 57 to 95 s. Three causes were seen:
   - Fetches of reads that had timed out stayed queued, and slowed the download to 4 to 20 MB/s a node. They are now dropped after 10 s; not measured.
   - Fetches for reads count as live traffic, so they are not paced. Not fixed.
   - An old owner drops a shard once the new one has mapped it, not once it has downloaded it. Not fixed.
3. A download that outlasts its checkpoint loses segments to the collection, and the shard is restored again: 23 times on two nodes.

One node alone with an empty disk, without load, answered after 7 s through its peer, had its shards mapped after 20 s, and was ready after 25 s. Its download was not complete then.
