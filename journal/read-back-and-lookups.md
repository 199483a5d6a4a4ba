# Reading packs back, and cached lookups

Both problems were found by reading the code.

## Packs

A pack's checksum was computed from the encoder's output, and nothing read the pack before cleanup deleted its sources. A wrong
encoding, a flipped bit before the checksum or a bad write in the store would have lost the events.

| option | verdict |
| --- | --- |
| Decode the bytes in memory | Misses a bad write. |
| Keep the source rows and compare them | Holds a whole pack decoded. |
| **Read the file back, and compare a digest of the decoded rows** | Chosen for level 0: one more read and decode, a row group at a time. |
| Decode merged packs too | They hold byte copies of checked files, so **the copies' checksums and the footer's ranges** prove as much. |

The check uses the node's own decoder, which skips `_ordinal`. An error that the encoder and the decoder share is left to the tests
against DuckDB. The added processor time was not measured.

## NFS

A Linux client caches a failed lookup until it revalidates the directory, which takes 30 to 60 s by default. A follower that polls
the next log entry creates exactly such a cached failure, and would take it for the end of the log: `staleness_ms` would be too
low, and a failover would wait. Opening a directory revalidates it, unless the mount has `nocto`. So a failed read now opens each
directory on the key's path and tries again. Requiring `lookupcache=positive` would have left the default mount wrong.

The test uses a model of that cache. Nothing has run on a real NFS mount.
