# A cold node let tiles time out

**Found by** an independent tester. After all nodes were killed at 20,000 tiles/s, without a load balancer, 60,000 to 70,000 tiles timed out instead of being refused, some of them 10 s after the restart.

**Causes.** A connection carries one request. Once each takes 300 ms, a client's 2,000 connections to a node carry less than its share of the peak, and further tiles time out in the client.

- `LoadShedder` needed 20 iterations of over 100 ms in a row. A cold loop's iteration takes 300 ms or more, so that was over 6 s.
- A read without a replica, or ahead of every replica, waited 900 ms for its refusal, however many had just done so in vain.

**Fix.** The shedder counts a second of long iterations, also within the first. Only 50 ms count between two queries, so a pause still refuses nothing.
While 64 reads have waited for half their timeout, at most 128 may be pending (`PendingReads`). Reads of a future snapshot do not count as late, or one caller could get the others refused. A repeated refusal is encoded once.

Three nodes of 2 cores with 3M events, 10,000 tiles/s and 30,000 events/s were killed and restarted; one run each, at a load average of 90 to 115. Both stayed overloaded to the end. The changes were measured only together.

| from 7 s after the last node listened | seconds | timed out | refused | answered a second |
| --- | --- | --- | --- | --- |
| Before | 24 | 48,000 | 80,000 | 5,100 |
| After | 32 | 435 | 209,000 | 3,900 |

The lower rate of answers may be the machine's load or the cost of the refusals; one run cannot tell.
A cold node may now refuse what it used to answer late: on a busy machine one refused 691 tiles of its first 70,000.

**What remains.** Tiles still time out while no node listens, and for about 5 s afterwards, in which a client opens its connections and works off its queue. Cold nodes that met 130,000 tiles/s at 80M events let 590,000 time out in 20 s:
their connections then hold less than 100 ms of work, [so a node cannot see the backlog](serving-path.md#refusing-queries).

**Tests.** `LoadShedderTest.refusesAfterASecondOfSlowQueriesWithinOneIteration`, `WaitingReadsScenarioTest`.
