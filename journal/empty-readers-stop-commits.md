# Empty readers on a slow store stopped commits

**Found by** scale runs ([dense-scale.md](dense-scale.md)), and reproduced by an independent model stress tester.

**Symptom.** Five empty readers started on MinIO behind a shared link of 0.7 MB/s. Commits stopped for 11.9, 33 and 40 s in three runs.

**Cause.** Each reader had eight or more reads of up to 2 MiB in flight, and every request of a commit queued behind them. The pacer of [live-traffic-first.md](live-traffic-first.md) follows a node's own live requests,
of which a reader has too few, and a restore does not run on its threads.

**Fix.** A node limits its concurrent range reads of 128 KiB or more by their own duration. The limit starts at 2, grows with each quick read that others waited for, and halves, down to 1, with each that takes
over 1 s and gets less than 1 MiB/s. The longest gap between commits was then 6.3 s, on a machine with a load average of 200.

**Test.** `DownloadLimiterTest`.

**Cost.** After an idle period, downloads need a few round trips to reach their concurrency; not timed. A store that gives each connection less than 1 MiB/s gets one large read at a time from each node.
Each node still has one read in flight, so enough empty readers on such a store still delay commits.
