# What the design takes from prior work

Read before the first line of the engine, as excerpts and summaries rather than whole papers: the abstract and
introduction of Mesa (Gupta et al., VLDB 2014) and of DBSP (Budiu et al., arXiv 2203.16684), Feldera's post "Why
incremental aggregates are difficult, part 1", Murat Demirbas's summary of HyPer's MVCC paper (SIGMOD 2015), and the
start of SlateDB's manifest garbage collector. The points on Materialize and FoundationDB are from background
knowledge, not from a source opened for this entry.

| source | idea | what follows here |
| --- | --- | --- |
| Mesa | One user action changes many views, and no query may see part of it. Updates are numbered batches, and a query names a number. | One snapshot id for the whole lake, not one per table or shard. A query carries it to every shard. |
| DBSP | A change is a set of rows with signed weights. Filters, projections, `COUNT` and `SUM` are linear, so a view's change is the view of the change. | An amendment is `-old +new`, and shards only add. The order of changes inside a snapshot cannot matter. `MIN`, `MAX` and `DISTINCT` are not linear and are refused at `init`. |
| DBSP | Turning upserts into signed rows is the one stateful step. | The key index lives in the merge stage alone; it is the expensive part of ingest. |
| Feldera | A running sum is not yet a SQL `SUM`. | Each group keeps a row count, to tell "nets to zero" from "has no row", and a non-null count per nullable sum. |
| HyPer | Keep the newest version contiguous and reach older ones through deltas, so that scans do not pay for versioning. | Newest cells plus an undo log. An undo record was first a negated change, and is now a before-image. See `rollup-in-place.md`. |
| SlateDB | Deleting old numbered objects breaks put-if-absent for a stalled writer, unless a boundary is raised first. | `CommitLog` checks a boundary after every write and read. See `commit-log.md`. |
| Materialize | A read time must lie between the compaction frontier and the write frontier of every input; a reader holds back the first. | The coordinator picks a snapshot from the shards' progress. Pins are log entries, so they are ordered against expiry. |
| FoundationDB | Protocol code that takes its clock, network and disk as parameters can be simulated from a seed. | `Environment`, `Transport` and `ObjectStore` are injected everywhere. See `simulation.md`. |

Not taken: Mesa merges stored deltas at query time, which suits data on disk and updates every few minutes. At 50
commits a second, with rollups that fit in memory, folding at apply time keeps a tile to one sequential read.
