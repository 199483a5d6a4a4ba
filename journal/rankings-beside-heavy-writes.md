# No large ranking was answered beside unthrottled writes

**Found by** an independent model tester of the core. It is still open.

**Symptom.** On a node of 512 MiB and 4 processors, twelve clients ranked 1,500,000 sellers of similar revenue beside three unthrottled writers. None of 133 requests was answered.
Without writers, one client got 16 of 16, in at most 2.7 s.

**Causes.** Some scans [lost their snapshot](scan-loses-held-snapshot.md), which is fixed. The others need more processor time than they get. Once other work takes half of the processors, all long scans share
an eighth of them, here half a core, so that tiles and commits are on time. That is 5 s within the timeout of 10 s. A single client still got 0 of 6, while the scan threads used about 5 s for each.

With 60,000 sellers, 2,400,000 groups and 64 shards, two clients got 64 of 65 beside the same writers. All runs were on a machine with a load average of 58 to 173 on 32 cores.

The budget has [since grown](scan-budget.md), and falls to an eighth only once other work takes 58% of the processors.

**Failed attempts.**

- Giving one scan at a time half of the scans' budget. Twelve clients got 14 answers over 400,000 sellers with it, and 26 without it, in one run each. It was removed.
- Declaring 16 processors, to show that a larger budget suffices. The machine was saturated, and gave the low-priority threads 5 s in a minute, so the run shows nothing.

Exempting a scan from the budget was not tried: one analyst could then take a quarter of such a node from the tiles.

The benchmark's [pinned reads of 5 to 9.5 s](speed-results.md) may have the same cause, because they include rankings, on nodes that were saturated. That was not verified.

**Test.** `MaintenanceBudgetTest.largeScanMeetsItsTimeoutBesideHeavyWrites`, expected to fail.
