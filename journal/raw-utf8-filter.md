# A filter with unencoded UTF-8 matched nothing

**Found by** an independent model tester of files and schemas.

**Symptom.** `?city=Köln`, as curl sends it, gave 100 for 2,099.

**Cause.** The request target's bytes were read as ISO 8859-1.

**Fix.** `RequestTarget` decodes a target that is valid UTF-8, for both HTTP versions.

**Tests.** `FilterValueTest.findsUnencodedAndPaddedText`, over HTTP/1.1.
