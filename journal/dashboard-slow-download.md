# A large day never opened on a slow network

- **Found by** an independent tester.
- **Symptom.** At 1.6 Mbit/s, a day of 25,000 orders was aborted after 8 s with "The node is unreachable", again and again.
- **Cause.** The timeout of a JSON request covered its whole body.
- **Fix.** It now limits the time without a chunk, as that of a CSV download does.
- **Test.** `DashboardOrdersTest.aDownloadMayOutlastTheRequestTimeout`.
- **Cost.** None.
