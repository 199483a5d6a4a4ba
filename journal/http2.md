# HTTP/2

## Problem

A tile over HTTP/1.1 costs one `recv` and one `send`, 11 to 13 µs in the kernel, and with TLS two records (`http1-cost.md`).
600,000 tiles/s on 12 cores allow under 18 µs in all. Only a protocol in which many answers share a system call can get there.

## Options

| option | assessment |
| --- | --- |
| Netty's `Http2MultiplexHandler`, with the HTTP/1.1 handler on each child channel | The least code, but a channel and a pipeline for each tile. Not built. |
| Netty's `Http2ConnectionHandler` | `bench fixed-body` uses it. With TLS at 60,000 tiles/s that whole process took 14.2 µs a tile, with no query and no token check. |
| Netty's frame reader and HPACK, with our own streams and flow control (chosen) | At that rate the event loops took 16.6 µs a tile, of which the query was 6.4. |

Each figure is one run on a busy machine, and the first includes the JIT, so they only suggest a gain of a few microseconds. The other reason
is control: a response is two frames appended to one buffer, with a header block that is encoded once for each snapshot, and every byte
that waits is visible to the memory account.

## Decisions

- `Exchange` holds the request logic for both versions. A subclass only frames bytes.
- **Floods.** Netty's defence ends a connection after a number of resets. Behind a load balancer, one seller who aborts requests would
  then fail other sellers' streams. Instead a connection handles 256 frames in each iteration of the loop, and reads nothing while its socket
  refuses output. A reset stream stays charged to its owner until no queue or handler refers to it.
- **Uploads.** The receive windows are 1 GiB. A body is copied to its owner's reservation as it arrives, so a small window would save
  no memory, and would let one upload block the others.
- **Exports.** A chunk is formatted only after the previous one has passed both windows. Blocked streams take turns.

## Failures

- RFC 9113 lets a server follow an early response with `RST_STREAM(NO_ERROR)`. curl 7.88 then reports a framing error instead of
  the 413. The rest of a refused body is now discarded.
- The first version reserved a stream's memory after it had entered the owner's queue, so a refused stream stayed there without a charge.
  This was found by reading.

## Result

One node of 4 cores, the production workload with 43,000 sellers and 30 days on a directory lake, 40,000 events/s. These two ran side by
side on an otherwise idle guest. The parts are from a profile of the event loops.

| µs for each tile | HTTP/1.1 at 65,000/s | HTTP/2 at 110,000/s |
| --- | --- | --- |
| Kernel | 13.0 | 2.9 |
| BoringSSL and Netty's TLS handler | 5.8 | 1.8 |
| Other Netty code | 5.3 | 3.8 |
| `api.http` | 2.2 | 1.4 |
| Tokens | 0.9 | 0.5 |
| Query | 7.6 | 7.2 |
| **Whole node** | 50.2 | 25.4 |

HTTP/1.1 did not yet bypass the pipeline with TLS, and batched in half of the intervals. A second run of HTTP/2 took 29.7 µs while the host
withheld CPU time, and a third timed out in such a period. Outside the kernel, the cipher and the query, no method has over 0.3 µs.

curl, nghttp (with a window of 1 KiB), h2load, Chromium and HAProxy (`proto h2` and `alpn h2`) were run against two nodes. An export
of 200,000 rows had the same bytes through curl, nghttp and HAProxy as over HTTP/1.1.
