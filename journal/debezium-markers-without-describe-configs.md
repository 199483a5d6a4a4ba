# Debezium: a stop did not name the missing permission

Suspected in a model's review of the code, and tried on a real broker with ACLs and a connector with exactly-once support. With the example's record key, a backlog and two restarts caused no stop.
With a record key that lacks the primary key, the partition stopped at the first transaction marker and asked for a snapshot, although the topic was not compacted.

**Cause.** Without `DescribeConfigs` a topic counts as compacted, and the consumer API returns the same gap for a marker as for a compacted record. So the stop is needed, but its error gave the wrong remedy.

**Fix.** If that assumption was used in the step that stopped, the error asks for the permission. After the grant the partition continues without a skip.

**Test.** `KafkaFaultTest.stopNamesTheMissingDescribeConfigsAndEndsWithTheGrant`.
