# Kafka: the schema registry's contexts, references and failures

Found by an independent tester, with a mock that follows Confluent's source. No real registry was run.

| input | result | fix |
| --- | --- | --- |
| The topic's subject is in a context, and the default context has the same id | Amount and refund were exchanged | The lookup and the cache have the subject `TOPIC-value`. A reference is looked up in its parent's context. |
| A soft-deleted reference | A permanent stop, whose skip dropped valid records | `deleted=true` |
| Two versions of one referenced type | The same | The first reference of each name counts. |
| A gateway's 404, or its page with status 200 | The stop was skippable | Only the registry's error codes 40401 to 40403 say that a schema is absent. |
| `schema.registry.ssl.*` | Ignored | The Kafka client's factory builds the TLS context from them. |

**Test.** `RecordMappingTest`.

**Cost.** Two topics that share a schema each fetch it once.
