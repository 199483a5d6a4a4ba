# Splitting key buckets

## The problem

`init` fixed the bucket count. The default of 12 suits 90 billion keys, and 540 days need 96; but 96 from the start multiply the change log's
requests by 8, and gave one node a p99 of 717 ms from send to visible ([journal](key-index-beyond-memory.md)).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Many fixed buckets | The costs above, from the first day. |
| Partition a bucket's files, under one stream of changes | A bucket still has to fit one machine. |
| Double all buckets at one snapshot, with new ids | Every stream ends, and retired buckets must come back to regenerate old changes. The whole index moves at once. |
| Linear hashing: the parent keeps its id and half of its keys, and one new id gets the rest | Chosen. No stream ends, so a subscription or a relay only appends a buffer. Shards and the feed's messages are unchanged. |

## Design

- **Up to its split, a new bucket is a replica of its parent that publishes nothing.** So its index is defined at every snapshot. It can start
  from any earlier checkpoint of an ancestor, or from the events, and no checkpoint has to be kept for it. My first plan was a checkpoint
  at exactly the split, for which every later snapshot would have waited.
- **Two entries in the log.** The time between them is for the download. No result depends on it, and the simulation sends both at arbitrary times.
- **A run has the id of the bucket that owned its keys at its last snapshot.** Runs from before a split are then valid in both buckets, in release 1's format.
- **A compaction drops the keys that its bucket does not own at the run's last snapshot.** Filtering by the next snapshot looks equivalent, but the
  new bucket could then restore a parent's checkpoint of exactly the split, without its own keys.
- **A backfill filters by owner**, because the parent has outdated rows of the moved keys until that compaction.
- **Chunk cuts depend on the bucket count**, so they use the count at their snapshot.
- **The trigger is the index's size**, not the log's event count, which would split a small table that is often updated.

## Evidence

| run | result |
| --- | --- |
| Simulation, seeds 1 to 1,500 | About 1,200 `finish_split` commands, 279 of them during a backfill. No wrong answer. One seed without a split timed out in the repair of a shard checkpoint. |
| `BucketSplitTest`: three nodes, from 1 bucket to at least 5, with a backfill and the loss of all disks | No violation in two runs. |
| A lake and a disk of release 1 with 21M events, a limit of 25 MB, and a new view during the splits | 12 buckets became 48, and `verify` found all 517,319 groups equal. The index was about 720 MB before, 1,459 MB at 24 buckets and 696 MB at the end. |

## Costs and limits

- Each replica of the new bucket downloads the whole parent, because a run is ordered by other hash bits than those of the split. One uploads it again.
  A node that has the parent could link its files instead. Not built.
- The next split does not wait for the previous one's compactions, hence the doubled size above, with splits seconds apart on one node.
- Buckets never merge, and stop splitting at 256: about 88 TB of index.
- The limit of 320 GiB was never reached in a run.
