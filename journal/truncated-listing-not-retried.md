# A truncated S3 listing was not retried

It showed in the rerun of a model tester's faulty proxy after the fix of multipart uploads: `backup` failed with `Could not parse XML response. (SDK Attempt Count: 1)`.

## Cause

The SDK retries an `IOException`, but the XML parser reports a connection that ends early as an `XMLStreamException`.

## Fix

The retry strategy also repeats a request whose response is not well-formed XML.

Test: `S3StoreFaultTest.truncatedListingIsReadAgain`.
