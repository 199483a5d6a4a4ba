# Six visible pages blocked each other

**Found by** an independent tester, in Chromium.

**How it showed.** Over HTTP/1.1, six visible pages of one node all said "The node is unreachable".

**Cause.** Each held a push stream, and a browser has six connections to a host.

**Fix.** Without HTTP/2, a page announces its stream on a `BroadcastChannel`; the others close theirs and poll for 20 s. Web Locks would need a secure context, which plain HTTP to another host is not.

**Test.** `DashboardWindowsTest`, with seven windows.

**Cost.** Over HTTP/1.1, which includes the shipped HAProxy, all but one of a browser's pages poll once a second.
