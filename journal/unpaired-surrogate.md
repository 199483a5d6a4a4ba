# An unpaired surrogate stopped nodes

**Found by** independent model testers of storage faults, of overload and of the operator's tools.

**Symptom.** `"\ud83d"` in DDL, an erasure's key or a Kafka skip stopped each node that got the request. On a single node, the key `a\ud83d` erased the value of the key `a?`.

**Cause.** JSON can spell half a surrogate pair, and UTF-8 cannot. The encoder of the cluster's messages threw on the log's thread, and the key's encoder wrote `?`.

**Fix.** Every JSON body, and a token's filter, refuses such a string. A message that still cannot be encoded is logged and dropped, which every protocol tolerates.

**Tests.** `LaggingNodeTest.refusesAnUnpairedSurrogateInEveryBody`, `TokenAuthenticatorTest.refusesInvalidClaims` and `TcpTransportTest.dropsAMessageThatCannotBeEncoded`.
