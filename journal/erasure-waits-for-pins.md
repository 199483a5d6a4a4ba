# Pins delayed an erasure, and could not be found

**Found by** a model's review of the manual against its promises.

**How it showed.** By reading: a killed node's SQL pin delayed an erasure for 10 minutes, and any other pin without a bound.

**Cause.** Every pin kept the replaced event files, although SQL transactions and sellers read only rollups. No endpoint lists pins.

**Fix.** From feature level 3 on, those pins keep no event file. `GET /v1/erasure` and `erase` name the others, which an admin can delete. They still delay it, because `verify` may be reading the files.

**Test.** `ErasureRulesTest.waitsOnlyForThePinsOfFileReadersAndListsThem`.
