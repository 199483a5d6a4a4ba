# Strings were refused as pandas' periods

An independent model tester of `load` replaced a period column by strings in Arrow, which keeps pandas' metadata. Release 2 had loaded the file.

**Cause.** The check read only that metadata.

**Fix.** It applies only to a column without a logical type, or with that of an integer.

**Test.** `AmbiguousFileTest.loadsPeriodsThatWereConvertedToStrings`.
