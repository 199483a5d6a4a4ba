# Commit times under a wrong wall clock

Release 1 stamped each entry with the larger of the previous time and the leader's wall clock. Under libfaketime, 3 s of a clock that was
2 days ahead left a lake whose later commits all had one future time, and two daily tags of one mid-day snapshot. That lake is now a test input.
The options were weighed by reasoning against these cases: a step or a wrong start, in either direction, on one node or on one of several; days of
downtime; and the damaged lake.

| option | fails when |
| --- | --- |
| Advance by the monotonic clock only | After downtime the log never catches up. |
| Refuse to start after a large jump | Real downtime needs an operator, and the damaged lake stays damaged. |
| The median of the members | A node is alone, starts first, or shares its machine's clock with all the others. |
| The store's clock | A local directory has the node's own clock. Elsewhere it is now [a lone node's second vote](lone-wrong-clock.md). |
| Let times decrease, and search the newest run of times first | A clock that is behind hides true history for good. |

A lone node that starts 2 days ahead sees exactly what it would see after 2 days of downtime. So prevention cannot be complete, and the design has
three parts: a filter that ignores a step for 60 s, the median, and a correction in the log.

## The correction

Clamping future times to the present is simple, but loses the times of all snapshots of the wrong period. The log already has a second clock, the
log time, which only monotonic clocks advance. An error can enter only where the recorded time gained on it, so the state remembers those gaps, and a
correction shortens them. `CommitClockTest` gets every snapshot's true time back, to the millisecond. Entries and pack indexes stay as written; the
shifts are applied on reading. Clamping remains for release 1, which kept no gaps.

The gaps also tell a log that is ahead from a clock that is behind: a time before the log's time without its gaps is impossible. Believing such a clock
would erase true times, so it has to persist as long as the history that it contradicts.

## Tags

Release 1 created at most 7 tags in an entry, to limit how many real ones a jump displaces; a long downtime then lacked its newest tags. Counting distinct
snapshots instead of names needs no limit and no state. Premature tags are renamed rather than deleted, because a lone node's correction can
itself be wrong, and a deleted tag's snapshot cannot be held again.

Preferring, of two clocks, the one that leaves no gap would repair two nodes whose first started ahead. It was rejected: a machine without a
battery resumes at its shutdown time, and would win against a right clock.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Corrections

When the clocks are over 5 s behind the log, the leader shortens the periods in which no node seemed to run, the newest first. The snapshots
after such a period get their true `committed_at`, so that value can change, and `as_of` finds them. No total changes.

A daily tag that was created too early is renamed to `withdrawn-<date>-<snapshot>`, one for each snapshot; delete it when you no longer need it.
The day is tagged again when it ends. If it ended during the error and its last snapshot has expired, it gets no tag: use `as_of` and
[`duckdb-view`](../docs/commands.md#duckdb-view).

If the downtime of the last 7 days is shorter than the difference, the clocks are more likely wrong than the log. They are then followed only
after they have disagreed for as long as the difference, or as the lake's running time (at least an hour) if that is less. The snapshots that are still in the future
then get the time of the correction.

A single node has no second clock to check. If its clock stays behind by less than its recent downtime, it takes that for a correction too.

### A lake of release 1

Release 1 froze its commit time after a clock that was ahead. If that time is still in the future, the first new node corrects it and withdraws the
premature tags. The frozen snapshots' true times were never stored: they get the time of the upgrade, and `as_of` an earlier time returns the last snapshot
before them. If the frozen time has passed, check the daily tags of those days by their `committed_at`.
