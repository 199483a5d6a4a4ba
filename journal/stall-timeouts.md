# The stall timeouts missed heads and hit steady readers

**Found by** an independent model tester of the HTTP API.

**Symptoms.** A node aborted an export that was read steadily at 16 KB/s. A request that stalled in its head kept its connection for 10 minutes instead of 35 s.

**Causes.** Progress counted only when the socket took bytes, and Linux reports a send buffer of 4 MiB as writable only after a third has drained. The stall timer belonged to a request, which exists
only once its head is complete.

**Fix.** On Linux a response also progresses when `TCP_INFO` shows that the kernel has sent new data. The HAProxy configurations limit their socket buffers to 256 KiB, so that a slow reader's progress
reaches the node. A connection times a partial head or HTTP/2 frame itself.

**Tests.** `keepsSendingToAReaderThatIsTooSlowToMakeTheSocketWritable` in `HttpServerTest` and `Http2ConnectionTest`, `closesAConnectionThatStallsInAHead` and `closesAConnectionThatStallsInAHeaderBlock`.

**Cost.** One download through HAProxy has at most 512 KiB in flight: by calculation 5 MB/s at a round trip of 100 ms.
