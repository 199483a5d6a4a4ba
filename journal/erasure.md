# Erasing values

## Problem

A value is in the packs, in old runs of the key index, and in a bucket's dictionary of its first 64 short texts. Runs of different replicas are
interchangeable only because they are a function of the events, so rewriting the events first would let a replay assign other dictionary codes.

## Options

Only the last was built; the others were judged by reading.

| option | verdict |
| --- | --- |
| Rewrite the events, then rebuild each index from them | Days without visibility at full history. |
| A tool rewrites the index checkpoints, and nodes restore them | Both replicas of a bucket restore at once. |
| Blank the dictionary entry | Other rows may share the text. |
| **Compact each index in place, then rewrite the events** | The merge masks new events meanwhile, up to a cutoff in the log. An erased column never uses a dictionary again. A replica that misses the first phase restores a clean checkpoint. |

## Consequences

- The merge used to skip an event whose encoded row equalled the stored one. Replicas in different stages of the compaction would disagree on that, and cut
  different chunks. It now retracts and adds such a row; the cost, for 1% of the standard workload's events, was not measured.
- A merge of packs that began before a rewrite would bring the value back, so the state refuses it by its base snapshot.
- A new view is backfilled from the index but verified from the events, so none can be created while they differ.
- One thread decodes every column of every pack. Decoding only the key, on several nodes, would be the next step.
- The simulation draws erasures in runs of their own, and searches the bytes of every object for the values. Its first such runs split buckets forever, because a dictionary exceeded their tiny size limit.

## Found in review

No test rebuilt an index after an erasure. Its first run had the count 0, so the replica discarded it at every flush, and the replay stopped the node where a
dropped view overflowed on an erased value. A past tag of such a view cannot be recomputed either, and is refused.
