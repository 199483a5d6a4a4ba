# Large schema responses were aborted after their 200

An independent model tester of the core found it with DDL within the limits and a heap of 512 MiB. After 15 changes of 1 MB, every `GET` and `POST /v1/schema` was cut off.
After 4 changes, 256 concurrent `GET`s exhausted the heap.

## Cause

The response was built as one buffer. Its memory was reserved only after the status had been written, when a refusal can only abort.

The table description, the row lookup, the tag list, the status, the placement and the metrics were built in the same way, and an error could list every table or view.
Pins, Kafka skips and loads have responses of a fixed size, and an erasure lists only the ids of the pins that block it.

## Fix

A response above 256 KiB reserves before its status, and is then streamed in chunks of 32 KiB. Tables are described as they are written.
A schema or placement change reserves before it commits, so a 429 means that nothing was applied. An error's detail ends after 16,000 characters.

Tests: `LargeResponseTest.describesALargeSchemaToConcurrentClients` and `returnsARowWhoseJsonIsSixTimesItsSize`, and `RecordJsonStreamTest`.
No test makes the other responses large enough to be streamed.

## Cost

A streamed response has no `Content-Length`, can get 429, and encodes its first 256 KiB twice.
