# One unsupported key blocked the rotation of a JWK set

**Found by** an independent tester, from RFC 7517.

**Symptom.** After the provider's set gained an encryption key on the curve BP-256, the tokens of a removed key stayed valid, and those of the new key got 401.

**Cause.** `ProviderKeys` parsed the set as a whole, and a failed reload keeps the previous keys. An RSA key that the JDK refuses did the same. So did a provider that sent its body slowly, because only each read had a timeout.

**Fix.** Each key is parsed by itself, and ignored if that fails (section 5 of the RFC). A fetch has 10 s in all.

A second tester put `1e999`, or 300 nested arrays, into one member. The library's parser still refused the whole set for that. A streaming parser that converts no value now cuts the set into its members' texts.
A third found that this parser refused a byte order mark, which release 4 had read, and an unpaired surrogate in a name. It now parses a copy in which both are masked.

**Tests.** `IdentityProviderTest.rotatesKeysBesideAnUnsupportedOne`, `readsASetThatStartsWithAByteOrderMark` and `reloadEndsWhenTheProviderSendsItsBodyTooSlowly`.
