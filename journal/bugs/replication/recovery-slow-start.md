# The recovery throttle yielded too late

**Found by** the project's own measurement of a rebuild on real processes. Search p99 tripled, while the limit stayed between 59 and 176 MiB/s.

**Cause.** A recovery started at 128 MiB/s, and the limit returned toward that between two shards. Saturated nodes received under 50 MiB/s, so lowering the limit had no effect.

**Fix.** On a node that serves searches, the limit starts at 12 MiB/s, returns to that when idle, and is at most twice the achieved rate. Its gain is five times higher
in the first 24 windows. Without that gain, a recovery that slows nothing missed the rate that `RecoveryThrottleTest` requires.

**Measured.** One of four data nodes, each on one core of a machine with a load average of 21 to 69, was killed. `wulan bench --profile production-small --shards 24
--listings-per-shard 8000 --listing-bytes 8000 --constant-size` ran, and allocation was enabled after 23 measured seconds. The rows are in the order of the runs.

| throttle | operations/s | rebuild | search p50 / p99 before, in ms | during | failed before, during |
|---|---|---|---|---|---|
| old | 700 | 13 s | 10 / 81 | 18 / 237 | none |
| old | 1,300 | 31 s | 12 / 81 | 10 / 133 | none |
| fixed 8 MiB/s | 1,300 | 65 s | 10 / 73 | 10 / 127 | none |
| new, cold | 1,000 | 51 s | 234 / 729 | 96 / 733 | 8.9%, 2.4% |
| old, cold | 1,000 | 29 s | 175 / 504 | 194 / 799 | 1.9%, 2.5% |
| old | 1,000 | 21 s | 52 / 434 | 97 / 655 | 0.1%, 1.3% |
| new | 1,000 | 27 s | 22 / 159 | 22 / 233 | none |
| new | 1,000 | 16 s | 12 / 50 | 12 / 201 | none |

The median rose in three of four runs with the old throttle and in none with the new one, but the baselines differ too much to prove a gain.

**Still open.** The p99 rises even at a fixed 8 MiB/s, for a reason that was not isolated. And a baseline from a busier period hides a slowdown: in the last run, one
limit rose to 213 MiB/s before it fell to 8. `RateControllerTest.yieldsToSearchesAfterTheirLoadHasFallen` is expected to fail.

**Cost.** Under searches, recoveries and snapshots need several seconds to reach their rate. The floor is unchanged, so they still end.

**Tests.** `RateControllerTest.slowsNoSearchesAtTheStartOfARecoveryOrAfterAnIdlePeriod` and `fallsBelowTheRateThatASaturatedNodeAchievesWithinThreeWindows`.
