# What the fixes since release 2 cost on the tile and commit paths

`bin/snaproll bench --start-rate 250000`, alternately for release 2 (f099504) and 2192757, on a guest with 32 vCPUs of an AMD EPYC. No answer was wrong.

| pair | release 2: tiles/s; node CPU for a tile, µs | 2192757 | seconds that the guest waited for its host |
| --- | --- | --- | --- |
| 1 | 208,597; 44.6 | 224,137; 42.6 | 722; 539 |
| 2 | 241,379; 34.9 | 377,696; 28.9 | 233; 1 |
| 3 | 400,109; 26.6 | 377,696; 28.2 | 1; 1 |

The host disturbed the first three runs. The other three suggest 6% fewer tiles and 6 to 9% more CPU for each, but release 2 has only one of them. Send to visible p99 was 69 ms in that run, and 85 and 115 ms in the other two.

With `--start-rate 300000`, for release 2 and b2ec9db, which adds checksums to the temporary files. No answer was wrong.

| pair | release 2: tiles/s | b2ec9db | seconds that the guest waited for its host |
| --- | --- | --- | --- |
| 1 | 289,655 | 250,317 | 6; 62 |
| 2 | 289,655 | 370,550 | 9; 2 |
| 3 | 289,655 | 408,134 | 3; 1 |

Release 2 itself ranges from 289,655 to 400,109 on an undisturbed host, so these runs show neither a cost nor a gain.
