# A MySQL source trusted any server

**Found by** a review of the defaults.

**Symptom.** With a URL that had no `sslMode`, whoever could answer at the address got the password and supplied the rows. A trust store in the URL was ignored.

**Cause.** The URL had Connector/J's default, `PREFERRED`.

**Fix.** A trust store implies `VERIFY_CA`, as `--ssl-ca` does for the `mysql` client. Otherwise a server that is not at a loopback address needs `VERIFY_IDENTITY`. A URL that states a mode keeps it.

**Test.** `MySqlRequirementsTest.authenticatesARemoteServerUnlessUrlSaysOtherwise`.

**Cost.** A remote server with MySQL's self-signed certificate needs a trust store or `sslMode=REQUIRED`. Until then its source retries, with an error that names both.
