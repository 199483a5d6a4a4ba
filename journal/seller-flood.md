# One seller's flood saturated HAProxy

**Problem.** Beside a flood of 80,000 tiles/s over 512 connections, up to 44% of the other sellers' 80,000 tiles/s [were refused](connection-storm.md#result). Release 3 refused none.

## Profile

`perf` of HAProxy 2.6.12 on 8 cores, in front of a fixed response of 2 KB, on a busy machine: 115 µs a request, of which the kernel has 45%, HAProxy 29%, OpenSSL 18% and libc 8%.
My guess was contention on the locks of `leastconn` or of the process variables, but the profile is flat. Without the variables, without `leastconn` or without retries, single runs took 101 to 115 µs, which is within the noise.
So 10 cores cannot carry twice 80,000 requests a second, and the flood must not reach that rate.

## Options

| option | verdict |
| --- | --- |
| Refuse the flood | Not built: a refusal still costs the client's half of a request, and the next one follows at once. |
| A rate or a concurrency for each token | Not built: the seller with 30% of the pages has one token too, and 24,000 tiles/s. |
| Delay suspect requests with `tcp-request inspect-delay` | No effect: the flood kept 22,000 requests/s. This version presumably ends the delay when the request is complete. |
| **Queue them in a backend with two requests a node** | Chosen. A queued request takes no processor time, and blocks its connection. |

A request is suspect if its connection has carried over 8 of the same seller's token, without a pause of 300 ms. A browser pauses, and an application's pool mixes tokens. The first 8 suspect requests of a token pass,
so a seller who reads in a loop does not wait behind a flood. All pass while at most 64 reads are open.

A flood that alternates tokens, or pauses on each of thousands of connections, is not recognized.

## Results

`analysts` for 10 to 12 s on a guest with 32 vCPUs. "Wait" is the time that its vCPUs waited for the host in the whole run. Two further runs, with a wait of over 600 s, are void: one failed 34% of the tiles without a fault, and the other did not reach a result.

| tiles/s | build | wait, s | failed | page p99, ms | visible, s | flood's answers | HAProxy's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000, normalized | The queue, `maxpollevents 16` | 1 | 0 | 28 | 3.1 | 202,000 | 5.0 |
| 80,000, production | Release 3 | 54; 24; 0.5 | 0.002%; 0; 0 | 2,015; 298; 159 | 48.5; 17.8; 11.7 | 61,000; 92,000; 196,000 | 9.5 to 9.7 |
| | The queue, 16 | 119; 3; 1 | 0; 0; **20.8%** | 1,315; 610; failed | 3.4; 2.4; 2.7 | 9,000; 34,000; 22,000 | 8.8 to 9.3 |
| | The queue, **64**: two drills of one run | 11 | 0; 0 | 548; 79 | 11.8; 4.9 | 41,000; 73,000 | 9.4; 8.8 |

The last two runs with 16 alternated with release 3. The run with 64 also had [compiler options](restart.md#compiler-options-with-all-nodes-restarting) that do not ship.

**The queue alone did not end the refusals.** With 16, the flood is 1 to 4% of the requests, but HAProxy has no headroom: between the two drills with 64, it took 9.0 cores without a fault, at a page p99 of 319 ms.
With 16 events in an iteration, three of six drills have refused tiles, counting those before the queue. With 32 or 64 and the shipped `maxconn`, none of four has. So 64 ships, although a large upload is then late while HAProxy is saturated.
That is little evidence, and the cause of the 20.8% was not isolated. The target of 100 ms at 80,000 tiles/s is missed; more cores for HAProxy were not tried.

## Healthy nodes were marked down

When one node was wiped on a busy machine, HAProxy marked both others down, after three handshakes of a burst had timed out on each. Their slow start then allowed each one request at first, and 0.7% of that drill's tiles failed.
Connection errors now only bring the next check forward. The gain was not measured by itself; no tile failed in the later drills of one node on the idle guest. On the busy machine, with one core for HAProxy, a killed leader still failed 1.0% of 3,000 tiles/s.
