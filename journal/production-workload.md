# Measuring the production workload, and the tail behind a load balancer

## Problem

The headline figure was for 2.6M sparse groups in plain text, and the drills moved their clients off a node before its fault. Neither
is what a seller sees.

## Dense history

The model kept about 100 bytes for each group: 45 GB at 456M groups.

- **Only one order for each seller and day.** Rejected without a run: all sellers would be equal, and the hot seller's series would lose three of its four
  currencies, so tiles would be cheaper than the standard ones.
- **That grid under the standard history.** Chosen. A grid order is a function of the seed, the seller and the day, so the model stores only
  differences from it, and each day's totals. A top 10 computes sellers x days orders.

With 2M skewed orders and 2M live events, the model holds 85 MB at 60,000 x 400 and 138 MB at 600,000 x 760. A top 10 over 15 days takes
47 and 441 ms (busy machine), so large runs check fewer. The standard workload's events are byte for byte those of release 1.

The final comparison scanned every group once for each slice of sellers, on one thread. It now sorts the stored keys once and compares
four slices for each node at a time.

## Pins

The model only moves forward. Instead of a copy for each pin, it checks 25 tiles while the pin is new, and later answers must equal those.

## Pages and tokens

A seller's token cannot read ten sellers or the marketplace, and about 73% of pages have such a tile. Splitting a page would change the
protocol, and one admin token would make token checks free. Such a page carries an analyst's token that is unique to its seller.

## Generator cost

Against the fixed-body server, with TLS and tokens, on 5 cores of a busy machine: 170,000 tiles/s over HTTP/2 took 13.0 us of the generator's CPU
each, and 280,000 in pages 7.3 us. By extrapolation, 600,000 and 1,000,000 need about 8 cores, so Netty's HTTP/2 codec is fast enough.

## HAProxy

- Least connections instead of short timeouts: a paused node stops getting tiles once it holds more than the others, before any check fails.
- HAProxy can repeat only a request that fits its 16 KiB buffer, so it cannot repeat a write. It aborts a keyed write when the node
  fails its checks, and the client repeats it.
- **The first configuration collapsed.** Every check, the fallback's too, had 300 ms for its TLS handshake. On a machine with a load
  average above 200, all three nodes failed their checks together; no tile was answered and a write failed for 2 minutes. The fallback's checks now have 3 s,
  and writes use it too.
