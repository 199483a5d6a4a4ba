# HAProxy timed out valid scans

**Found by** an independent model check of the documents against the product.

**Symptom.** A scan of over 1.5 s succeeded without `min_snapshot`, and got 504 with it.

**Cause.** The configuration took every page, and every read with `min_snapshot`, for a tile. A node lets a scan run for 10 s, and only the node can tell the two apart.

**Fix.** HAProxy adds `Prefer: processing`, for which a node that is still working sends `100 Continue` every 1.15 s. That restarts the timeout, and a paused node sends none. One long timeout for all
was rejected: tiles on a paused node would wait for it.

**A failed attempt** sent a request that had timed out twice a third time, through two internal sockets. An independent tester showed that 1 in 270 large pages then stalled for good, and that tiles hung
at `maxconn`, because each needed a second connection. The stall fits a defect of HAProxy 2.6.12 at chunk boundaries (haproxy/haproxy#2278); it did not show with one hop in 1,603 exports.

**A regression of the fix**, found by an independent model tester of the core: HAProxy frees its copy of a request at the first response head, a 100 too. If the node then failed, the retry ended in
HAProxy's HTML 500, on which clients do not fail over. The configuration now turns that into 503 with `Retry-After`. Such a read got 504 before even without a fault.

The same tester showed that Node.js' `fetch` fails on a 100 that it did not ask for. Python's `http.client` takes any other 1xx for the final response, so no one status suits both. A request with
`Sec-Fetch-Mode`, which every `fetch` sends, gets 102. HAProxy 2.6 can neither drop an interim response nor, as an attempt showed, change its status.

**Tests.** `HaproxyTest.slowReadWithASessionTokenOutlastsTheTimeoutOfTiles`, `slowReadOfNodeJsOutlastsTheTimeoutOfTiles`, `slowReadThatFailsLateGetsARetryableRefusal` and `LoadBalancerTest.repeatsATileThatTimesOut`.
