# `erase` stopped after its first 10,000 keys

An independent model tester of the operator's tools restarted a node during an erasure of 15,000 keys. The command had said that the cluster would finish, and exited with 2. 5,000 keys kept the value.

## Cause

One erasure holds 10,000 keys, and only the command knows the rest.

## Fix

While keys remain, the command waits 10 minutes for an unreachable node. Its message and its error give the number of unsent keys.

Test: `ErasePartsTest`.

## Limit

A killed command must still be run again. Queueing all parts in the cluster was not built: every manifest would hold an unbounded number of keys.
