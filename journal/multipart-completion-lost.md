# One lost response failed a multipart upload

An independent model tester of the operator's tools ran `backup` and `restore` through a proxy that drops responses. They failed with `NoSuchUpload`, and a rerun succeeded.

## Cause

The SDK repeats `CompleteMultipartUpload` if its response is lost. MinIO had completed the upload, and no longer knew its id.

## Fix

Each upload labels its object with a random id, as conditional writes do. A failed completion counts as a success if the object has that id.
The object's existence alone would not do, because another write may have created it.

Tests: `S3StoreFaultTest.uploadSucceedsIfTheResponseToItsCompletionIsLost` and `abortedUploadFailsEvenIfAnotherUploadCreatedItsKey`.

## Cost

One `HEAD` request after a failed completion.
