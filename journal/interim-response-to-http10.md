# HTTP/1.0 clients got 100 Continue

**Found by** an independent model tester of the operator's tools. No release has it.

**Symptom.** Behind HAProxy, a read of over 1.15 s got interim responses, which HTTP/1.0 lacks.

**Cause.** HAProxy [asks for them](haproxy-scan-timeout.md) whatever the client's version.

**Fix.** A node sends none to HTTP/1.0, and HAProxy gives such reads the long timeout.

**Test.** `HttpServerTest.sendsNoInterimResponseToHttp10`.
