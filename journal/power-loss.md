# Power loss

## Problem

Killing processes keeps the page cache, so only the simulation had tested the syncs.

## Method

Three nodes ran on one virtual machine, with the lake and their data directories on an ext4 volume. A power loss killed every
process and dropped the volume's unsynced writes. The client ran on the same machine and appended each acknowledgement to a file
on another volume, which kept its content.

Six writers sent requests of 300 new orders and 40 amendments, each request with its own seller and idempotency key. A pin or a tag
was created every 1 to 7 s, and its answer recorded. After each power loss the client started the nodes and checked that:

- every node has every acknowledged request, and no request in part;
- the last 20 acknowledged requests, sent again, return their snapshot ids;
- the newest 4 holds and 2 random ones give their recorded answers (all holds after the last loss);
- `verify` exits 0, under the resumed load.

The losses were 57 to 110 s apart, at arbitrary moments of the load. One machine had 8 vCPUs and the default settings. The other
had 4 vCPUs, maintenance every 2 s and a grace period of 30 s, so that packs were being merged and files deleted. These vCPUs are 2 to 3 times
slower than those of the benchmarks.

## Results

| code | machine | losses | acknowledged requests | holds | seconds until all three nodes were ready |
| --- | --- | --- | --- | --- | --- |
| With RocksDB | 8 vCPUs | 6 | 43,591 | 109 | 16.0, 18.1, 11.2, 17.0, 20.6, 10.6 |
| With RocksDB | 4 vCPUs | 6 | 19,829 | 92 | 18.0, 23.9, 23.4, 24.3, 22.8, 20.7 |
| At "Test the rounding and the lifetime of coarse columns" | 8 vCPUs | 5 | 25,071 | 79 | 8.2, 10.4, 10.1, 8.6, 10.2 |
| The same | 4 vCPUs | 5 | 22,470 | 69 | 10.5, 9.7, 9.7, 10.1, 7.7 |

Nothing acknowledged was lost, every hold that was checked held, and `verify` was clean each time. The first start, on an empty lake, took 6.4 and
7.8 s with RocksDB.

## What this does not show

On this volume any fsync also saves all creates and renames, and no 4 KiB block is half written. So a missing sync of a directory
can go unnoticed here; `DirectoryStoreDurabilityTest` and the simulation cover that. No run removed a sync to show that the test then fails.
