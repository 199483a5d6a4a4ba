# `erase` stopped after its first 10,000 keys

An independent model tester of the operator's tools restarted a node during an erasure of 15,000 keys. The command had said that the cluster would finish, and exited with 2. 5,000 keys kept the value.

## Cause

One erasure holds 10,000 keys, and only the command knew the rest.

## Fix

The first fix only made the command wait for an unreachable node, so a killed command still left its keys while the cluster reported `complete`.

Now the command stages all other parts in the log, and the start of the first part queues them in one entry. The last rewrite of each part starts the next, and only the last part deletes the replaced files and completes.
A command that is killed earlier has started nothing, and its parts expire after 10 minutes.

Parts as objects of their own were rejected, by reading: cleanup, `backup` and `restore` would each have to know them.

Tests: `ErasePartsTest`, `ErasureRulesTest`.

## Cost

Every manifest holds the queued keys, so they are limited to 1,000 parts and 16 MiB after compression. New views and past tags are refused until the last part has rewritten the events.
