# Merging while the key index downloads

## The problem

A node with an empty disk downloaded its whole index before its first merge: 85 minutes at 540 days, extrapolated.
[Cold keys](cold-keys.md) proposed to load only the directories first, and to read blocks from the lake meanwhile.

## Options

| question | options | choice |
| --- | --- | --- |
| What is on the disk | A stub with the directory, replaced after one whole-file download. Or a sparse file that fills in place. | The sparse file. A whole-file download of up to 256 GiB cannot be cancelled or resumed, and saves no request until it ends. |
| Where the progress is | A bitmap file, a scan for valid blocks at start, or the file's name | The name, renamed after each synced step. The index still has no manifest, and no format changed. |
| Expiry | A lease in the log, as proposed. Or recovery. | Recovery: the bucket deletes the one partial run, and continues from the newest checkpoint. Runs download newest first, because those expire first. |
| False positives | Read all matches of a key at once, or one after another | One after another, as on the disk. That takes the fewest requests, and at times a second round trip. |
| Threads | The merge's own | Lazy buckets get their own pipeline. A small live step runs on the coordinator, where a request would stop every bucket. |

## Figures

`LazyRestoreBenchmark` counts over the index of `MergeBenchmark`: 12 buckets, random UUIDs, 12% uniformly old amendments.
The bytes exclude one read of 4 KiB for each run's footer.

| events | runs | index | before the first merge | requests for that | requests an event, at first | with half downloaded |
| --- | --- | --- | --- | --- | --- | --- |
| 5M | 50 | 175 MB | 9.7 MB: 5.6% | 124 | 0.125 | 0.05 |
| 60M | 80 | 2,108 MB | 106.5 MB: 5.05% | 250 | 0.134 | 0.06 |

One node with one bucket, 8M longer keys and 150 to 200 ms added to each lake operation, on a busy machine, in one run: it merged after
14.8 of 374.6 MB (3.9%), was ready 3 s later with 297 MB missing, and had the rest 15 s after that. Seven commits of 100 amendments were
visible 0.35 to 0.51 s after their acknowledgements meanwhile, and five later ones after 0.15 to 0.20 s. `verify` was clean.

## What went wrong

- The first version read a lazy bucket's events at background priority. A node that restored 713 MB of release 1's checkpoints made almost
  no lookup in the 5 s of its download, probably because its shard restore took the processors. Those reads now have their pipeline's usual priority.
  That run was not repeated.
- A lazy replica can be caught up, so a previous owner would have deleted the only whole copy. Heartbeats now list the lazy buckets.
- With lazy runs from 1 KiB, 5 of 300 simulated seeds made a lookup in a lazy index. With 400 bytes, and downloads that fail at random, 140 do.

## Not done

- No throughput was measured on S3. By arithmetic, 128 reads of 30 ms allow a node about 32,000 events/s of its own buckets, so a node with all
  buckets falls behind the peak until two thirds are downloaded.
- A backfill reads the partial runs one after another, so it is slow if both replicas of a bucket are lazy.
- A damaged local block still replaces its whole bucket, though lazily.
