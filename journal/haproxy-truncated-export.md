# An aborted export looked complete through HAProxy

**Found by** an independent model tester of the HTTP API, on HAProxy 2.6.12.

**Symptom.** curl downloaded 54,271 of 400,000 rows over HTTP/2 and exited with 0, after the node was killed. A SIGTERM or a paused client did the same.

**Cause.** A node signals a failed export by closing its HTTP/1.1 connection before the last chunk. This HAProxy turns that into a normal end of the client's HTTP/2 stream. A CSV file has no
end marker, and a killed node cannot send anything else.

**Fix.** `deploy/haproxy.cfg` offers only HTTP/1.1, so clients that prefer HTTP/2 fall back. `deploy/haproxy-seller.cfg` has no TLS and so no negotiation: it keeps HTTP/2 for responses with a
`Content-Length`, and answers 505 instead of a streamed one. A `Content-Length` for exports was rejected, because it needs every row formatted twice. No newer HAProxy was available to test.

**Tests.** `HaproxyTest.abortedExportFailsWhicheverProtocolTheClientPrefers` and `sellerRoutingStreamsOnlyWhereATruncationIsVisible`.

**Cost.** Clients of the load balancer need a connection for each concurrent request. `bench --tail-drills` refuses `--protocol http2`.
