# The C2 compiler crashed on ShardEncoder.writeCells

**Found** once, in [a load of long keys](long-keys-exhaust-heap-in-writes.md).

**Attempt.** 51 JVMs called the method under `StressIGVN`, `StressCCP`, `StressMacroExpansion` and `RepeatCompilation=30`, some with further stress and inlining flags. C2 compiled it in 37, and none crashed.

**Lead.** Eight of the 37 reached their timeout of 90 s after that compilation began, which may be a hang of the compiler. Three of those, repeated without the further flags, finished all 31 compilations within 9 s.
The loop is unchanged.

**Avoidance.** `bin/snaproll` excludes the method from compilation, which also keeps it from being inlined. It runs once for each segment. Its callees are still compiled, and without a reproduction nothing shows that they cannot crash too.
