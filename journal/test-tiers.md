# Test tiers

A full run took 24 to 39 minutes, and there was no smaller one. `bin/test` was one serial `clean verify`, and `server` had 4 JVMs on 32 cores.

All times here are single runs on 32 cores that other builds and tests shared. The load average is given with each; CPU times are the more reliable. No run had an idle host.

## Where the time went

`clean verify` of `server` alone took 10 min 21 s and 2,816 s of user CPU, at a load of 4 to 45.

| step | time |
| --- | --- |
| Formatter check, without its cache | 34 s |
| Compilation with Error Prone | 85 s |
| 191 classes in 4 JVMs | 495 s, of 1,859 s summed over the classes |

About twenty classes were over half of that sum. The longest were `DebeziumReplayTest` (156 s), `MetadataWriterTest` (102 s) and `QueryModelTest` (78 s). The simulation, the first suspect, took 52 s, because it uses every core.

## What changed

- **The linters compile into `target/lint`, beside the tests.** The tests use an unlinted build. That takes the 119 s above off the critical path, and puts an unlinted compilation on it.
- **`server` has 12 JVMs.** With 1,859 s of classes, the lower bound falls from 465 s to the 156 s of the longest class. More JVMs cannot help, and each grew to 1.2–3.4 GB.
- **The slow classes start first.** One list gives their order, and also the classes that `--quick` omits. A `@Tag` could select classes, but not order them across JVMs.
- **`.ci/run`** builds release 1 during the installations, and runs the linters of scripts during the tests.

| run, without earlier build output | load | elapsed | user CPU |
| --- | --- | --- | --- |
| `--quick`: 2,415 tests, with `bench` | 45 to 66 | 238 s | 2,482 s, or 78 s of each core |
| `--quick`: 2,627 tests, without `bench` | 58 to 126 | 265 s | 2,416 s |
| The Error Prone stage, the longest serial chain, in five runs | 27 to 126 | 87 to 238 s | 270 to 324 s |
| The `build` stage | about 40 | 64 s | 245 s |
| The `unit` stage with every class, and with `bench` | 90 to 170 | 454 s | 3,748 s |

So `--quick` missed its 3 minutes on the overloaded machine. At a load of 10 before it, it took 145 s for 2,256 tests.

The whole of `.ci/run` took 39 minutes beside other builds, at a load of 50 to 360. Its black-box stage took 29 of them, and 20,535 s of user CPU: 11 minutes of each core. That stage is now the limit, and most of its processes live for seconds.

## What failed

- **`bench` beside `server`.** Two cases of `DistributedRunTest` missed their page p99 of 100 ms at a load of about 90. Their limits stay: `bench` now runs in the last stage, alone. `acceptance` asserts latencies too, so it was never put beside `server`, at a cost of the `unit` stage's duration.
- **An order file with only the slow classes.** Surefire's `balanced` order starts unknown classes first, so the simulation started last. The file now names every class.
- **One `verify` with `--threads`** was rejected untried. `acceptance` needs the release archive, which would wait for the tests of `server`; and the launcher would rebuild `server` under its running tests.

More concurrent classes in `acceptance`, and C1 alone for the short-lived JVMs of `--quick`, were not tried.
