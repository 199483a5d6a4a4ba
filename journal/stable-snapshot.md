# A stable snapshot for sessions

The problem: an answer at a node's newest snapshot becomes a token that makes the session's next node wait. On 32 machines, 0.06% to 1.1% of release 1's tiles took
over 25 ms with `min_snapshot`, and 0.02% without.

| option | verdict |
| --- | --- |
| A quantile of the peers' reported progress | Reports cross up to six hops of 100 ms, which is more than the 16 snapshots that an event loop reads. Not built. |
| Delay every read | A script that waits for `visible_snapshot_id` and then reads without a token would go backward. Not built. |
| Never answer below the highest token seen | One writer that reads its commits would pull every node to the newest snapshot. Not built. |
| For a read with `min_snapshot`, the snapshot that this node published 100 ms ago | Chosen. It takes no message, and a session waits only on a node that trails another by over 100 ms. |

A later `min_snapshot` wins, so a writer waits no longer than before. The delay is at most 11 snapshots, and is off below four serving nodes.
`-Dsnaproll.stable.delay.millis=0` turns it off.

## Measurements

32 machines at 400,000 tiles/s over HTTP/1.1, in alternating steps of 7 s on the same processes, with a build that switched at run time:

| snapshot | page p99, ms | pages over 100 ms |
| --- | --- | --- |
| Stable | 72, 80, 88 | 0.39%, 0.67%, 0.86% |
| Newest | 771, 111, 75 | 35%, 1.2%, 0.66% |

It gained much in one pair, some in one and nothing in the third, so this is weak evidence. The remaining tail follows the generators, whose own p99 ranged from 44 to 414 ms in the stable steps.

It costs 91 to 100 ms of `staleness_ms` at the median, and 49 to 97 ms at p99, sampled on one reader in each of three regions. Its cost in CPU time was not measured.
