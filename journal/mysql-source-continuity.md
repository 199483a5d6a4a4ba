# Proving that MySQL still has the history that was read

## Problem

A GTID set does not identify a history. A server that is restored from its files assigns the lost GTIDs again, and once it has passed the old position it accepts a dump from there without an error.

## Options

| option | verdict |
| --- | --- |
| Compare GTID sets only | Accepts that restore. It is still the first check, for purged logs and replicas that are behind. |
| Store a file and an offset | Means nothing on a replica. |
| Write a marker into a table of our own | Needs write access, and fails on a read-only replica. |
| Request the last transaction again, and compare its original commit time | **Chosen.** Replicas preserve that time in microseconds. |

Three cases needed more:

- **The last transaction is purged,** as on an idle server. Accepting that would miss a restore followed by a purge at exactly that GTID. So the position also has the name, server and creation time of the file being read, which advances with each rotation.
- **A copy has read no transaction.** Without one, a failover right after the copy could not be proven. So the copy's dump also requests the highest GTID of each origin in the newest file that has any.
- **A replica has transactions of its own** before the last one that was read. They are accepted if they change no mapped table; otherwise the lake would apply them in another order than the server did.

A demoted primary that stays up sends heartbeats forever, and the source would report no lag. So it opens a connection every 5 s, and reconnects if that leads to another server.

## What no check shows

A replica with a filter or an injected empty transaction has the GTID without the rows, and `sql_log_bin=0` has the rows without a GTID. The manual makes these one requirement, which `verify --source` checks.
