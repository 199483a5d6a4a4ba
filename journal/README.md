# Journal

These files record the key design decisions: the problem, the options with their numbers, and what failed. Their figures are those of their day; [the manual](../README.md#reference) has today's. Every other file here records one defect, and is named after it.

## Speed

- [Speed results](speed-results.md)
- [Where the normalized workload's time goes](normalized-time.md)
- [The main job on 80 million events](large-history.md)
- [Large exports, and the comparison of `verify`](large-exports.md)
- [What limits the normalized tiles](tile-profile.md)
- [The normalized workload and the Flink reference](normalized-workload.md)
- [The baseline](baseline.md)
- [The reference servers](references.md)
- [The load generator and its model](load-generator.md)
- [Measuring the production workload, and the tail behind a load balancer](production-workload.md)
- [What a tile of the production workload costs](production-cost.md)
- [Scale on real machines](scale.md)
- [Joins and backfills on 4 to 16 machines](join-scale.md)
- [Cluster size](cluster-size.md)
- [456M groups, a second time](dense-scale.md)
- [A history beyond the machines' memory](beyond-memory.md)

## Ingest and the log

- [The write path](write-path.md)
- [The write path's share of a node](write-path-cost.md)
- [The write path on S3: processor time and bursts](write-path-on-s3.md)
- [The write path beside operators](write-path-with-operators.md)
- [One commit of all nodes in each interval](commit-interval.md)
- [What an event costs on three nodes](replicated-event-cost.md)
- [What an event costs on a large history](event-cost-on-a-large-history.md)
- [The commit log and failover](commit-log.md)
- [Commit times under a wrong wall clock](commit-clock.md)
- [Event files and packing](event-files-and-packing.md)
- [Merging packs, and the grace period](pack-merging.md)
- [A lake in S3](s3.md)
- [Proving that nodes share one store](store-identity.md)
- [A throttled store](throttled-store.md)
- [Backpressure by age](visibility-age.md)
- [Loading files](loading.md)
- [`load` compares rows, and forgets files](load-compares-rows.md)
- [Conditional commits of compared loads](conditional-commits.md)

## Sources and Kafka

- [How a source commits](source-commits.md)
- [Copies and transactions larger than one commit](source-gaps.md)
- [Proving that PostgreSQL still has a source's history](postgres-source-continuity.md)
- [What DDL does to a PostgreSQL source](postgres-source-catalog.md)
- [The rate of a PostgreSQL backlog](postgres-source-speed.md)
- [Proving that MySQL still has the history that was read](mysql-source-continuity.md)
- [A parallel copy of MySQL at one GTID set](mysql-source-copy.md)
- [Decoding MySQL's binlog, without a JDBC driver](mysql-source-decoding.md)
- [Kafka ingest](kafka.md)
- [Debezium as a record format](debezium-format.md)
- [Mappings move values, and the parser judges them](value-rules-in-the-parser.md)

## Key buckets

- [Key index](key-index.md)
- [The key index beyond memory](key-index-beyond-memory.md)
- [Cold keys in the lake](cold-keys.md)
- [Merge and change log](merge-and-change-log.md)
- [Summed changes in bounded chunks](change-chunks.md)
- [Splitting key buckets](bucket-splits.md)
- [Merging while the key index downloads](lazy-restore.md)
- [A restore of 80 to 400 million events](restore-at-size.md)

## Views and operators

- [Where joins run](join-stage.md)
- [What the log stores of a view](stored-plan.md)
- [How a query becomes a plan](view-planner.md)
- [How an arrangement is stored](arrangement-storage.md)
- [Restatements beyond a budget](restatements.md)
- [Which reads a rank's limit refuses](rank-limit-scope.md)
- [The cost of the operators](operator-speed.md)
- [Measures that are not sums](measure-rules.md)
- [Expressions, time zones and event parsing](expressions.md)
- [Only a function converts a unit](declared-conversions.md)
- [Backfills at the size of a whole history](bulk-backfill.md)
- [What the limit of pairs counts](pair-limit.md)
- [Types that gave other values than in PostgreSQL](types-unlike-postgres.md)

## Changes of a running cluster

- [Schema changes](schema-changes.md)
- [Replacing a view](view-replacement.md)
- [Altering and dropping tables](altering-tables.md)
- [Every release decides an entry alike](feature-level.md)
- [A rebuild without an outage](online-rebuild.md)
- [The speed of new views, rebuilds and `load`](bulk-speed.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Tags of expired snapshots and dropped views](past-tags.md)
- [Erasing values](erasure.md)
- [Backup, restore and lost snapshot ids](backup-and-restore.md)
- [Finding the views that a schema history has made wrong](view-defects.md)

## Shards and reads

- [Layout and versioning of the rollups](rollup-layout.md)
- [Updating the rollups in place](rollup-in-place.md)
- [Rollups in immutable segments](rollup-storage.md)
- [Exact top N without reading every seller](top-n.md)
- [One ranking for the heap and segments](seller-rankings.md)
- [Tiles, evictions and checkpoints on a large history](evicted-tables.md)
- [From the socket to the shards](serving-path.md)
- [From cells to bytes, and the wide cases](point-queries.md)
- [What a tile costs between its text and its JSON](tile-cost.md)
- [Tiles and shards of the normalized workload](normalized-tiles.md)
- [The cost of an HTTP/1.1 request](http1-cost.md)
- [HTTP/2](http2.md)
- [Reads of partitioned shards](partitioned-reads.md)
- [Readers and relays](relays.md)
- [Subscriptions](push.md)
- [Current rows](current-rows.md)
- [The dashboard](dashboard.md)

## SQL and access

- [SQL over the query path](sql.md)
- [The engine for SQL other than tiles](sql-engine.md)
- [SQL beyond a tile runs in the node](sql-in-the-node.md)
- [Writes on the PostgreSQL port](sql-writes.md)
- [Access control](access-control.md)
- [Grants](grants.md)
- [Isolation between callers](isolation.md)
- [One processor budget for all scans](scan-budget.md)
- [A page trusts its answer, not the catalog](dashboard-answer-check.md)

## Failures

- [Latency and restart time around a node fault](recovery.md)
- [A restart, and the tail behind a load balancer](restart.md)
- [Handshakes kept a restarted cluster down](connection-storm.md)
- [A seller's flood](seller-flood.md)
- [Failure drills](failure-drills.md)
- [Every tail drill at full size](tail-drills.md)
- [Faults on real machines](real-machine-faults.md)
- [Power loss](power-loss.md)

## Checks

- [Recomputing a snapshot in DuckDB](verify.md)
- [Recomputing a snapshot on Spark](spark.md)
- [Checking views of any kind](view-checks.md)
- [Deterministic simulation](simulation.md)
- [Pairs of mechanisms in the simulation](mechanism-overlaps.md)
- [The history checker](history-checker.md)
- [The promises under faults](promise-check.md)
- [Tests of the invariants](invariant-tests.md)
- [The reproductions of earlier defects, at release 4](reproductions.md)
- [Test tiers](test-tiers.md)
- [Which copies and clocks a node can observe](unobservable-cases-checked.md)
- [Three suspected differences of sources and topics were not reproduced](source-losses-not-reproduced.md)
