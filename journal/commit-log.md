# The commit log and failover

The problem: order commits from many nodes with nothing but an object store, survive any pause, and never acknowledge
or serve what a power loss can undo. The options below were weighed by reasoning; only figures marked as measured were timed.

## Put-if-absent in a directory

`Files.move` replaces its target, so it cannot fence. The candidates were a hard link and the rename of a non-empty
directory. The link needs two fsyncs against three, leaves plain files, and has no "emptied directory" hazard during
cleanup. It needs a file system with hard links, so every node probes the primitive at start-up.

## Who tells a proposer its outcome

1. The leader replies. Then a lost reply, a deposed leader and a timed-out write each need their own handling.
2. The proposer applies the log and finds its own proposal there. Chosen: "unknown" is then simply "not seen yet", and the
   only recovery is to send again. The state machine remembers proposal ids back to the orphan boundary, and refuses older ones.

The cost is that entries hold commands, not results: which requests were accepted follows from the rules of `LakeState`,
which are therefore part of the stored format.

## Expiry

1. Explicit expiry entries, decided by the leader's wall clock. A forward jump would expire snapshots and, worse,
   idempotency keys, and a retry would commit twice.
2. No entries; each node expires by its own clock. A lagging node could miss a pin and answer 410 for a pinned snapshot.
3. Each entry carries a log time that advances with the leaders' monotonic clocks, and expiry is a function of it. Chosen.
   An idle lake gets one empty entry per retention period.

A first sketch advanced the log time from the moment when the previous entry was seen. That loses the write latency of
every entry, so on a slow, busy store the clock would almost stand still. The next version kept each node's largest
offset, and the [simulation](simulation.md) showed that it expires snapshots early. Now only the writer counts its write, up to
an allowance that is added to the retention.

## Staleness

1. The leader's heartbeat says "N is the newest". A node that resumes after a pause reads old heartbeats from its socket
   buffer and believes itself fresh; a deposed leader says so wrongly.
2. Each node polls the store for entry N+1 and notes its own monotonic time from before the read. Chosen. It costs ten
   reads and listings a second per node, and a follower's `staleness_ms` moves between 0 and about 100. [Later](cluster-size.md)
   the leader took over most of these polls.

## Leadership

Any node can reach the lake while cut off from its peers, so "claim when the leader is silent" makes the two sides depose
each other forever. "Claim only with a majority" leaves a sole survivor unable to write. The rule chosen has both: a
majority claims at once; anyone else waits for a log that stands still, and a leader that misses a member keeps it moving.

## Placement

Placement is only a goal. Routing uses what nodes announce in their heartbeats, and a node drops a replica when it sees
its successors serve it. That avoids a handover protocol in the log, and is safe because any replica is a function of the log.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Layout

A snapshot id in a name has 16 decimal digits, so key order is snapshot order. `<random>` is 16 hex digits.

| key | content | format and version |
| --- | --- | --- |
| `config` | The first schema's DDL, its time zone rules and the settings of `init`. DDL has a `ddl_version` of 2, here and in the log; without one, it grants the views that it creates to sellers. | `lake-config 2` |
| `log/<id>` | The entry that defines snapshot `<id>` | `log-entry 2` |
| `manifests/<id>` | The whole state at `<id>`, which replaces the entries up to it | `manifest 2` |
| `boundary/<id>` | Marks the entries up to `<id>` as expired | empty |
| `boundary/last` | On S3 only: the key of the highest marker, which saves a listing | `last-marker 1` |
| `data/<table>/small/<base>-<random>.parquet` | One table's events from one group of requests | `events 1` |
| `data/<table>/packed/<level>/<base>-<random>.parquet` | One table's events from a range of snapshots | `events 1` |
| `data/_index/<level>/<base>-<random>` | A pack's segments and commit times, or its children | `pack-index 1` |
| `changelog/<bucket>/<last>.<extra>-<first>.<skipped>` | A key bucket's changes of the snapshots `<first>` to `<last>`, without `<skipped>` chunks of the first and with `<extra>` chunks of the next | `change-log 2` |
| `index/<bucket>/manifests/<id>` | The files of a key index checkpoint, with sizes and checksums | `index-checkpoint 2` |
| `index/<bucket>/uploads/<id>` | The same object, written before the upload so that expiry spares its files | `index-checkpoint 2` |
| `index/<bucket>/files/<id>-<checksum>-<name>` | A [run of the key index](key-index.md#structure), shared by later checkpoints | `key-index 3`, in its footer |
| `checkpoints/<shard>/<id>` | The segments whose sum is a rollup shard, at a range of snapshots up to `<id>` | `shard-checkpoint 3` |
| `rollups/<shard>/<created>-<id>-<random>` | A [segment](../docs/lake-format.md) for checkpoint `<id>`, written when `<created>` was the newest snapshot | `rollup-segment 1`, in its footer |
| `iceberg/<table>/metadata/` | [Iceberg metadata](../docs/lake-format.md#iceberg) over the packed files, which no node reads | Iceberg table format 2 |
| `backups/<id>` | Only in a [backup](../docs/finance.md#back-up-and-restore), which has no `config` and no log: the config, the state at `<id>` and the keys of the derived objects | `backup 2` |
| `processes/` | Challenges and sentinels, by which running nodes [recognize their store](store-identity.md). Nodes delete them after one to two days. | empty |
| `tmp/` | Writes in progress, and the start-up probe of conditional writes | none |

### Envelope and versions

Every object but Parquet files, Iceberg metadata, index runs, rollup segments and markers has this envelope:

```
snaproll <format> <version>\n    ASCII
<payload>
<CRC-32C of both>                4 bytes, big-endian
```

A Parquet file has its version in the footer key `snaproll.format`, and its CRC-32C in the log entry that references
it. Nodes check both on every read, and refuse a version that they do not know.

The payloads of `config`, entries, manifests, pack indexes and checkpoints are JSON with snake_case names. The others use
LEB128 integers, zigzag-encoded if signed, and byte strings prefixed by their length.

| format | payload |
| --- | --- |
| `change-log` | zstd of: the lake id and the object's key, then for each chunk its snapshot's offset from `<first>`, its index, whether it ends the snapshot, and its change records. The Javadoc of `Changes` specifies a record. Version 1, named `<last>-<first>`, has only the offset and the records, and is still read. |
| `shard-checkpoint 2` | Converted to version 3 when it is read. zstd of: the writer's schema version, the shard id and the snapshot id. Then for each rollup table its index (twice the view id, plus 1 for totals) and its cells, as a byte string that `LegacyCheckpoint` describes. |

### Commit log

The `restorations` in `config` list the ranges of ids that restores skipped. Each range is one segment without files. Derived objects carry the first source's lake id.

Entry N is created with put-if-absent. It holds `snapshot_id`, `commit_time_millis` (wall clock),
`log_time_millis` (never faster than real time; expiry uses it) and `proposals`. A proposal has a random `id`, a
`base_snapshot_id` and a `command`. It has no effect if its `id` was applied before, or if its base is below the orphan
boundary.

From feature level 2 on, an entry whose commit time loses over 5 s against the log time is a [correction](../docs/operations.md#clocks). The state's `commit_times.shifts`
then apply to the times in earlier entries and pack indexes, as `CommitTimes` specifies.

| command `type` | effect |
| --- | --- |
| `commit_events` | Adds small files to the snapshot. A request that repeats an idempotency key is rejected, and its rows do not count. The command is refused unless each of its `cursor_updates` finds its [cursor](../docs/lake-format.md) at `expected_position`; it then sets `position`. It is also refused if its `schema_version` is older than a view whose backfill has taken its last step. |
| `set_rules` | Sets the feature level and the limits for the commands after it. Until then, those of release 1 apply. |
| `add_pack` | Replaces the small files of the snapshots that follow the last pack. |
| `merge_packs` | Replaces consecutive packs of one level with a pack of the next level. |
| `expire_segments` | Lists the rollup segments that may be deleted. It is refused if another such command came after the one it names, and a checkpoint with a listed segment counts as lost. |
| `create_past_tag`, `report_rebuild` | Tag a snapshot that may have expired; record the checkpoint that some shards have reached on the way to it. It can be read once all have. |
| `raise_orphan_boundary` | Refuses every later proposal whose base is below the given snapshot, and releases replaced files. |
| `change_schema` | Appends DDL to the schema's history if `base_version` is the current version. `views` lists the views that it creates and drops, so the outcome needs no SQL parser. Each new view gets a backfill of `backfill_step_count` steps. |
| `advance_backfill` | Takes step i of a view: at the end of this snapshot the view gains the current rows whose key hash, in its low 32 bits, is in part i of that range. From the next snapshot on it follows their events. |
| `report_backfill` | Confirms a key bucket's last step; the view can be read from the entry in which the last bucket does. With a `failure`, drops the view as a further schema version. |
| `start_split` | Adds the key bucket `new_bucket_id`, if that is the next id and no [split](key-index.md#splits) is unfinished. |
| `finish_split` | Moves half of its parent's keys to that bucket, from the next snapshot on. `BucketLayout` specifies which. |
| `start_erasure`, `report_erased_buckets`, `rewrite_pack`, `complete_erasure` | The phases of an [erasure](../docs/finance.md#erase-a-value), which `Erasures` specifies. From the second on, a key index whose first run or checkpoint has a lower `erasure_count` is invalid. |
| `record_verification` | Stores the snapshot and the number of differing groups that `verify` reported last, and counts the reports with a difference. |
| `create_pin`, `renew_pin`, `delete_pin`, `create_tag`, `delete_tag` | Keep or release a snapshot. A pin command names its caller by role and name, and is refused beyond [that caller's limits](../docs/security.md#pins-and-idempotency-keys) or for another's pin. |
| `claim_leadership`, `add_member`, `remove_member`, `drain_member`, `set_replicas` | Change the leader, the members and their placement. |

To read the state, load the newest manifest, apply the entries after it until one is missing, and check that the
highest `boundary/` marker is still below the first entry read; otherwise start again. A lake without a manifest starts
from the empty snapshot 0. Never list `data/` to find events: it also holds replaced and uncommitted files.

#### Cursors

A cursor records how much of a source is in the lake. The state does not interpret its position.

| name | position | kept |
| --- | --- | --- |
| `load/<role>/<subject>/<id>` | The client's `Load-Position` | The 10,000 that moved last |
| `load-fence/<table id>` | Random; [each load moves it at its start](load-compares-rows.md#the-fence) | Always |
| `kafka/<table>/<topic>/<partition>` | JSON of `format` 4: `topic_id`, the next `offset`, the `leader_epoch` and a hash of the `last_record` before it (or the `start_offset` from which none was found), a truncation's `divergent_offset`, `skip_requested`, and for [Debezium](debezium-format.md) the `version_base` and what it depends on. Of formats 1 (without `format`) to 3, `legacy_debezium` keeps the highest version and the waiting rows until the upgrade step. | Forever |

### The commit log

Entry N is snapshot N, and is created with put-if-absent. It holds every proposal that was waiting: event
files, schema changes, pins, tags, packs, membership and leadership. Each node applies the entries to the same state machine
and learns the outcome of its own proposals that way; the leader never replies. A proposal is sent again
until it appears, and the state machine ignores repeats.

The leader pushes each durable entry to the other nodes that ingest or merge, and spaces the entries by a quarter of a millisecond for each
of them. Every 100 ms a node asks it for the end of the log, and the leader answers from a store operation that began after
the request arrived. That is the evidence behind `staleness_ms`. A node polls the store itself once a second, when it misses
an entry, and every 100 ms while the leader does not answer.

Retention, pins and idempotency keys expire by a log
clock that follows the leaders' monotonic clocks, so a wall-clock jump cannot end them early.
