# Access control

A node could listen only on loopback, because anyone who reached it could read every seller's revenue. The needs: roles, a filter
that no cache or total can leak past, nodes that authenticate each other with nothing but a shared secret, and a tile that stays cheap.

Every figure here is from a 32-core AMD EPYC guest whose load average was 80 to 200 during the runs. CPU time under such contention is
inflated and varies by a factor of two, so only the large differences mean anything.

## Where the seller's filter goes

| option | verdict |
| --- | --- |
| Filter the result | Wrong for totals and rankings, which have already added other sellers. Not built. |
| Pass the caller to the executor, both caches and remote reads | Four places that must each remember it. Not built. |
| Make the filter a parameter of the query | Chosen. |

`QueryParser` either checks that the named values are within the filter, or appends the filter to the query, its text and its cache key.
Everything below sees an ordinary query, which an admin could have sent, so equal keys still give equal rows. `Query.text()` replaced
the list of texts that callers passed beside the queries: that list would have sent the unfiltered text to another node.

With the line that extends the cache key removed, `SellerIsolationTest` fails with one replica and with all.

## Tokens

Sessions share connections, so a token is cached by its text, not on its connection. With 43,000 tokens of 176 characters, in
random order, in one thread; the last three rounds of three alternating runs:

| | µs a token |
| --- | --- |
| Verify it | 5.8 to 12.1 |
| Find it in Caffeine | 1.6 to 3.2 |
| Find it in a `ConcurrentHashMap` that is emptied when full | 1.5 to 2.2 |

I expected a hit to take 0.1 µs, and blamed Caffeine's eviction order when it did not. The plain map (commit "Cache verified tokens in
a plain map") was little better, so the cost is probably cache misses along the table, node, string and entry; I did not profile it.
Caffeine stayed, because it does not forget every session at once. A flat table with the token's bytes inline is the next thing to try.

The first version let Nimbus parse a token and then verify it. A test with odd headers showed that it throws a `NullPointerException` for the
header `null` and for a malformed `jwk`, so a stranger could get a 500 and a stack trace in the log. Now the signature is
computed and compared as text first. That also gives a token one spelling, which Nimbus's lenient base64 does not.

`token` must work with only the secret file, so it cannot always know the lake: `aud` is optional. Keys between nodes always depend on the lake.

One secret a line would have been the obvious format for rotation, but `openssl rand -base64 64` wraps its output, and 32 random
bytes may contain a line feed. So empty lines separate secrets, and a file that is not text is one secret.

## TLS

Between nodes, the options were a key pair derived from the secret, which needs curve arithmetic that the JDK does not expose, and
a random key pair whose certificate carries an HMAC of the public key. The second can carry one HMAC for each secret, so rotation takes two
rolling restarts instead of three. Bouncy Castle writes the certificate and reads every common form of PEM key. Setting up TLS between nodes took 0.6 s of CPU at
start, in one run; a node without a secret or certificate does not do it.

`bin/bench-access`, node on 2 cores, variants alternating, µs of the node's CPU for a tile:

| | no secret | tokens | tokens, BoringSSL | tokens, JDK |
| --- | --- | --- | --- | --- |
| Kept connections, first attempt | 57, 55, 52 | 71, 56, 48 | 95, 57, 81 | 119, 81, 96 |
| Kept connections, a third warm-up round | 46, 56, 32, 34 | 72, 53, 40, 44 | 73, 57, 54, 62 | 79, 52, 69, 57 |
| A new connection for each tile, RSA 2048 | 90, 84, 94 | 111, 95, 121 | 815, 681, 630 | 6,017, 6,562, 7,368 |

BoringSSL was cheaper in five of seven pairs on kept connections, which decides little. New connections decided it: they cost 7 to 12
times less, and they run on the event loops, where a load balancer that reconnects would stall tiles. The JDK's figure is from under 3,000
handshakes, so it includes code that was not yet compiled, as it would after a restart. The cost of TLS between nodes was not measured.

## Pins

A limit on each caller is not enough: 60,000 sellers with 4 pins each could hold 10,000 snapshots, and each costs a checkpoint of every
shard. So each role also has a limit on distinct snapshots, and sellers who use up theirs affect only sellers. A seller's principal is its
filter, not its subject, or each new session would bring new pins. The limits are chosen, not measured.

## Without a secret

A page of another origin can send a POST without a preflight, and a rebound DNS name makes it same-origin. `Host` names without a dot
are allowed, since no stranger can register one and scripts do send them; someone on the local network who answers such a name is not stopped.
On the cluster port, an HTTP method read as a length was over the frame limit by luck, but a TLS hello was not; hence the signature.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Cost

A node's CPU time in microseconds, for 30-day series of 43,000 sellers with a token each. The node had 2 vCPUs of an AMD EPYC
that other work overloaded, so the figures are high and the ranges overlap. `bin/bench-access 0-1 2-3` repeats the measurement.

| | no secret | tokens | tokens and HTTPS | the same with the JDK's TLS |
| --- | --- | --- | --- | --- |
| A tile on a kept connection, 4 runs | 32 to 56 | 40 to 72 | 54 to 73 | 52 to 79 |
| A tile on a new connection, 3 runs | 84 to 94 | 95 to 121 | 630 to 815 | 6,000 to 7,400 |

Nodes use BoringSSL on Linux x86-64, and the JDK's TLS elsewhere.

## Identity providers

| question | options | chosen, and why |
| --- | --- | --- |
| A token with an unknown key | Fetch the keys while the request waits, as the library's source does; answer 503; or answer 401 and reload soon | The last. Tokens are checked on the event loop, so a stranger could stall tiles with the first, and would get 503 for any forged token with the second. Providers publish a key before they use it. |
| A removed key | Clear the cache of tokens; or mark the key, which each cached token refers to | The mark. Clearing races with a verification in flight, and makes all sessions verify again at once. |
| A token with the groups of two roles | The strongest; the first mapping; or refuse it | Refuse it. A seller who is also in an analysts' group would otherwise read every row by accident. |
| The audit log | Entries of the commit log; or lines of the node's log | Lines. Entries expire, and would have to be erasable. The price is that the operator must collect them. |

None of this was timed. A verified token is cached like an HS256 one, so a tile pays one more read of a flag.
