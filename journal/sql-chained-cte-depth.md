# A chain of CTEs overflowed the stack

**Symptom.** `XX000`. The first guess was the number of CTEs, but 1,500 plain ones passed, and 40 that each add 120 terms failed.

**Cause.** The limit of nesting applied to the printed tree, in which CTEs are siblings. `ConstantFormatter` follows a column into its CTE on the same stack.

**Fix.** A CTE's depth includes that of the CTEs that it reads, and the sum has a limit. Catching `StackOverflowError` instead would make the limit depend on the JIT compiler.

That limit alone still overflowed in one of two runs, at 12 CTEs of 150 terms. With `-XX:TieredStopAtLevel=3`, 140 levels of `ConstantFormatter` filled a stack of 600 KiB. So it also bounds its own depth, and the engine runs a statement whose subqueries are deep together.

**Test.** `SqlPushdownTest.limitsTheDepthOfChainedCtes`.
