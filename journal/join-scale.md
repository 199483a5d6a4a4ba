# Joins and backfills on 4 to 16 machines

**Questions.** One machine of 32 cores holds at most five nodes of 4 cores beside the generator and the store, and they share a disk and a loopback interface. So it cannot say:

1. Whether the events/s of the normalized workload, with a hot seller, keep 80% of linear from 4 to 16 machines. Every merge node reads every event file, and each stage waits for the slowest bucket of the one before.
2. Whether the backfill of a new view does.
3. Whether both survive a power loss, which drops unsynced writes, and a destroyed machine.

The smallest cluster that answers them has 16 machines of 4 cores, and one each for the store, the shards and the generator.
