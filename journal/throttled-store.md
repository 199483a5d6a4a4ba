# A throttled store

**Problem.** A proxy before MinIO answered `SlowDown` beyond half of the 139 requests a second that three nodes sent. It then got 501, and the event rate fell from 1,917 a second to 7. Each attempt of a write
started an identity check with attempts of its own, the SDK's retry quota was off, and every caller repeats a failed operation.

| option | verdict |
| --- | --- |
| The SDK's retry quota | It bounds neither first attempts nor the requests that bypass the SDK. A fast failure makes the callers' loops faster. |
| Halve a rate at each refusal | A store that refuses a few percent at any rate would drive it to its minimum. |
| **A budget of failures, for which every attempt waits** | Chosen: 10 a second plus 0.5 for each success; for background threads 2 plus 0.1. |
| **An interval in proportion to the refused fraction** | Chosen: 250 ms at 15%. Identity checks are that far apart and shared, which spaces the commits. Groups of events and background requests are too, and polls four times as far. |

Only the chosen ones were built. The workload is five writers that each send 200 events every 0.5 s and wait for the acknowledgement. Each row adds to the one above, and is one run at a load average of 30 to 150.
The limit is half of the version's own demand.

| version | limit | requests/s | events/s, of 2,000 |
| --- | --- | --- | --- |
| Before | 70 | 501 | 7 |
| The budget, and shared checks an interval apart | 76 | 125 | 967 |
| One sentinel for the cluster, [since withdrawn](store-identity.md#announced-sentinels) | 62 | 122 | 1,080 |
| One background request in an interval | 63 | 118 | 1,000 |
| Polls four intervals apart | 65 | 84 | 1,647 |
| Rejected: retries after 25 ms instead of 100 | 62 | 92 | 1,580 |

I took background work for the main consumer. A count by key showed polls instead: late replies of the leader made the followers poll every 100 ms, and polls took over half of the accepted requests.

Three more runs of the final version had 1,593, 1,307 and 1,200 events/s, the last two at a load average of 170. These writers are limited by the time of an acknowledgement. With the same rate from
20 writers, which may wait 2 s, two runs kept 1,966 and 1,993 events/s with 79 and 83 requests a second, and at most 1.2 s of staleness.

One further run had no commit even before the limit, while the load average exceeded 220. Its logs were not kept, and six more starts did not repeat it. Its limit of 17 requests a second then got 59, and no commit.

**What remains.** Under a lasting limit, background work gets four requests a second on each node, so checkpoints and cleanup fall behind.

**Tests.** `FailureBudgetTest`, `ThrottledClusterTest`, `S3StoreFaultTest.callersThatRepeatRefusedOperationsStayWithinTheBudget`.
