# Concurrent rankings exhausted the heap

**Found by** an independent model tester of the core.

**Symptom.** Twelve clients ranked sellers over a view of 1.5 million series in one or four shards, under writes. The node of 512 MiB ended with `OutOfMemoryError` within a minute.

**Cause.** Each scan listed all series of a shard, with a hash map of those in the overlay, and reserved neither. The search for a ranking's candidates, the planning of a streamed export and the
loading of a seller's pages did the same. A scan also kept an evicted table reachable: [the earlier check](scan-retains-pages.md) ran only while blocks were read, left out the dictionary, and allowed
every reader of every scan a sixteenth of the heap.

**Fix.** Scans stream their series in batches of 1,024, and drop each shard's reader when they have read it; a descending ranking of series keeps them all. A ranking reserves the buffers of its
search, and streams all series if they are refused. Every 16,384 series, `ScanMemory` reserves what the scan's readers alone keep reachable. If that is refused, the scan restarts with new readers.

**A failed attempt** still refused a ranking of 500 rows under a limit of 1 MiB. The search's buffers are now released before rows are added. Removed rows may leave 256 KiB plus 1 KiB for each kept row
reserved, so the test ranks 200; 500 was not tried again.

**Tests.** `ScanHeapTest`. The tester's script ended a node after 21 s before the fix. With it the node ran for the whole 140 s, with one shard and with four.

**Cost.** Scans that retain the same table each reserve it. A scan gets 503 after three attempts, or if an eviction has taken its snapshot. Under the script's unthrottled writes on five saturated cores,
no ranking was answered before the fix or after it. With three clients and at most 5,000 rows a second, 12 of 12 were answered in 30 s before, and 15 of 16 after.
A scan that gets no processor time reserves an evicted table only when it runs again.
