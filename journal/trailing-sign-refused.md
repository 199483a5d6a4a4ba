# `(12.50)` was refused between semicolons

An independent model tester of `load` got "the point may separate thousands", as from release 2.

**Cause.** The check for `1.250` looked only at the fourth character from the end, and so took `)` or a trailing `-` for a digit.

**Fix.** Three digits must follow the point. `(1.250)` still has two readings, and is refused.

**Test.** `AmbiguousFileTest.loadsANumberWithATrailingSignBetweenSemicolons`.
