# Pairs of mechanisms in the simulation

Most defects of release 3 needed two mechanisms at once; the worst counted a commit twice when a spill met a handover. The simulation counted single paths, and only one pair, so a change of its workload could stop reaching a pair unnoticed.

`MechanismOverlaps` observes seven mechanisms, and `SimulationTest` fails unless its default seeds reach each possible pair. Splits, backfills, rebuilds and erasures have a start and an end in the log.
Spills, restores and handovers are inferred from the tasks of their executors, within 20 ms of simulated time. Hooks in the nodes would give exact intervals, but put test code into production classes.
The observer draws no random number and schedules nothing: seeds 1 to 10 had the same trace hash with and without it.

Seeds that reached each pair, of 300, and of 64 for the last column:

| | handover | restore | split | backfill | tag rebuild | erasure |
| --- | --- | --- | --- | --- | --- | --- |
| spill | 185 | 207 | 40 | 99 | 39 | 33 |
| handover | | 300 | 56 | 116 | 39 | 38 |
| restore | | | 59 | 117 | 47 | 38 |
| split | | | | 29 | 10 | 16 |
| backfill | | | | | 23 | 29 |
| tag rebuild | | | | | | Refused by the log |

No pair was missing, so the workload is unchanged. A pair counts across the cluster, not only within one node or shard. A handover ends every restore, so that pair shows nothing. The restore of a backup is not simulated.
