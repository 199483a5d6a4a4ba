# A node that was cut off ignored a REVOKE

**Found by** a model's review of the manual against its promises.

**How it showed.** By reading: it answered sellers with its old grants for as long as it was cut off.

**Cause.** The exception for outages lifted the staleness limit, and grants had none of their own.

**Fix.** A node that has not confirmed the end of the log for 10 s refuses sellers, unless it has contact with all members and none reaches the lake.

**Test.** `GrantScenarioTest`.

**Cost.** Sellers get 503 instead of old figures from such a node.
