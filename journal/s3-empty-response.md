# An empty response of S3 counted as a write

**Found by** an independent tester, from S3's API reference.

**Symptom.** After one 200 without a body to `CompleteMultipartUpload`, `backup` exited with 0 and could not be restored, and `restore` exited with 0 without a pack.

**Cause.** S3 sends that status before it assembles the object. The SDK turns an empty body into a response whose fields are null, and `S3Bucket` ignored the response. Neither command read anything back.
The same held for every other write: a conditional write of a log entry counted as done after any 200. A truncated listing without a continuation token counted as complete.

**Fix.** `S3Bucket.requireField` retries, and then fails, a write without an ETag, an upload without an id and such a listing; `S3DirectRequests` leaves that case to it.
`backup` and `restore` read each copy back and compare its checksum. `backup` reads its record back before it deletes the previous one, and `restore` opens the lake.

**Cost.** Each copied byte is read once from the target. A later backup already read every stored object.

**Tests.** `S3StoreFaultTest.uploadRepeatsARequestWhoseResponseConfirmsNothing`, `writeFailsUnlessTheStoreConfirmsTheObject` and `truncatedListingWithoutATokenFails`; `UnconfirmedCopyTest`.
