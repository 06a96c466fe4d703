# The highest load of `production` during the work on 0.4.0

## Steps of 30 s

Both measurements ran beside af1abdec, on the cluster of [Performance](../../docs/measurements/performance.md). Each round raised the rate after a passed step and lowered it after a failed one.

| commit | highest steps of 30 s | af1abdec | CPU ms for each operation | ratio |
|---|---|---|---|---|
| 91a55284, with the first shared index | 4,021; 4,971; 5,656 | 3,016; 3,191; 3,793 | 1.22 against 1.92 | 1.56 |
| 1e63004e | 8,645; 7,767; 7,321 | 3,966; 3,715; 3,263 | 0.80 against 1.76 | 2.09 |

The rate of af1abdec differs by 16% between the two machines, so only the ratios compare. In each round the steps of 1e63004e first failed down to 5,000 to 6,200, and later passed 7,300 or more.
Its background threads used up to 1.9 cores in the failed steps and 0.3 to 1.2 in the best ones, so merges after the restart are the probable cause. Its confirmation of 5 minutes at 6,990 failed with a search p99 of 103 ms and 67 refusals.

### The profile of 1e63004e

This is a profile of 20 s at 6,990 operations/s, in percent of all samples. Short searches run on the `client` loops.

| threads | share |
|---|---|
| `client` and `search` | 64.1 |
| `data` and `sync` | 14.1 |
| `refresh` | 7.7 |
| flushes and merges of the stores and the shared indexes | 9.2 |
| the collector | 3.3 |

The kernel (`searchGroup`) is 32.8%: 16.3 for ranking and 15.0 for counting and aggregating, with 9.3 in range filters across both. Fetching is 6.1%, and applying writes 8.2%.
So a kernel that cost nothing would give only 1.5 times the rate. The rest of the target needs the stages around it, and a p99 that merges do not disturb.

## Rates that held for 5 minutes

One confirmation at 90% of the best step had failed for both releases. So the generator now runs once for a whole round, and a script sets its rate through `--control-file` from the `--interval-log`.
A result is the lowest rate of the best 300 consecutive seconds that have both p99 within 100 ms and no failed operation. The script also reads each thread's `schedstat` every second, and the nodes log their safepoints.
Each row is one round on a fresh machine (AMD EPYC, family 25, AVX2), with a slow-query threshold of 60 ms for the new commit.

| commit | held, operations/s | search p50 / p90 / p99, ms | write | cores of 8 | CPU ms an operation | what failed |
|---|---|---|---|---|---|---|
| af1abdec | 3,177 | 10 / 23 / 64 | 18 / 27 / 74 | 5.8 | 1.83 | 2,982 at the end of the warm-up |
| b895d285, beside it | 5,912 | 4.7 / 14 / 49 | 14 / 31 / 63 | 5.6 | 0.94 | 6,524 at the end of the warm-up, with 722 refusals |
| 931879c1 | 6,161, in a window that began at 7,254 | 6.1 / 24 / 80 | 15 / 38 / 80 | 5.9 | 0.92 | 9,034 and 7,861, with 897 and 2,752 refusals. 9,045 passed for 30 s |
| aa8b49a, beside it | none; 60 was the lowest tried | 82 / 453 / 1,475 | 13 / 30 / 119 | 4.5 | 72 | every rate |
| OpenSearch 3.5 | none; 20 was the lowest tried | 44 / 93 / 167 | 85 / 130 / 170 | 1.8 | 99 | every rate. At 30 it saturated 8 cores for 4 minutes, with 4 stale hits |

The CPU times of the last two include up to 10 probes a second and the idle nodes, so they give no ratio. OpenSearch's first load reached its timeout of 16 minutes at 94%.
The second ran without replicas and with an index buffer of 35%, took 455 s, and then added the replicas. So it ran beside the smaller profiles, and not beside `production` on Wulan Search.

### Where the time goes (b895d285 at 5,912 operations/s)

**The limit** is about 0.17 ms an operation, or 47,000 operations/s on 8 cores. That weights the estimated floors of 460 µs for a search and 61 µs for a write by the mix. They count cache lines, messages and passes over the bytes.

| threads | cores computing | runnable, but waiting for a core | both, in the 15 s that had 96% of the searches over 100 ms |
|---|---|---|---|
| `client`, which also runs short searches | 2.01 | 0.50 | 1.56, 1.23 |
| `search` | 1.27 | 0.85 | 1.78, 2.15 |
| `data` | 0.67 | 0.64 | 0.61, 1.14 |
| `refresh` | 0.30 | 0.29 | 0.36, 0.57 |
| `sync` | 0.13 | 0.43 | 0.13, 0.61 |
| `store-merge` | 0.40 | 0.15 | **0.96**, 0.61 |
| `shared-build` | 0.20 | 0.04 | **0.73**, 0.18 |
| flushes, and small merges of the shared index | 0.30 | 0.05 | |
| the collector | 0.11 | 0.04 | 0.22, 0.11 |

The cores were idle for 31% of the time. The four nodes sent 17 MB/s, and made 694 fsyncs a second of 1.1 ms each. They paused 2.2 times a second, for 24 ms at the median and 109 ms at most, which is 1.4% of each node's time.
In a profile of 20 s, the kernel was 34%, the `client` loops' messages and HTTP 18%, fetching 6.5%, and `data`, `refresh` and `sync` 22.5%.

**Why the slowest were slow.** All writes and 96% of the searches over 100 ms fell in 15 of the 300 seconds, in most of which merges and the shared index's builds took up to 3.2 cores.
Of the 734 logged searches over 60 ms, 58% overlapped a pause by over 20 ms. Their mean of 76 ms was 1 ms of admission, 66 of the query and 8 of the fetch. No node and no kind of search stood out: each kind's p99 was 94 to 113 ms over the whole round.
931879c1 had the same bursts from flushes and commits, and its CPU time rose from 0.66 to 0.95 ms during the round, for a reason that was not found. [The changes that followed](tail-latency-near-saturation.md) address the bursts.

## The smaller profiles

[Performance](../../docs/measurements/performance.md#other-profiles) has the rounds, which ran on 4bc6fd17 with a faster final check in the generator. Sharing one machine with OpenSearch left 4 cores for each cluster, and `site` had 40 shards.
The host withheld 0.06, 1.2 and 0.9 cores in the three rounds, and the last two had only 5 to 9 steps for each profile, so the first round is the most reliable.
`market` and `wide` gained nothing. Their searches repeat, their shards are small and each write is its own request, so the kernel is probably a small part of their cost. They were not profiled.

## The released code (87bcc472)

[Another entry](where-the-time-goes.md#release-040-against-030-on-production) has the three rounds beside af1abdec: 6,559, none and 5,752 operations/s, against 2,804, 2,643 and 2,651. The limit above is 47,000.
The bulk loads took 412 and 390 s here and 258 and 253 s on the first machine, with 4 to 9% more CPU time. So they waited for longer, and I did not measure for what.

| round | rate | search p50 / p90 / p99, ms | write | cores: all; `client` and `search`; `data`, `refresh` and `sync` | searches and writes over 100 ms | pauses: a second; median and longest, ms |
|---|---|---|---|---|---|---|
| 1 | 6,559 | 3.9 / 11 / 36 | 13 / 26 / 56 | 5.3; 3.1; 1.2 | 154, 500 | 2.4; 24, 52 |
| 2 | 5,992 to 6,782, with 45 refusals | 4.4 / 13 / 58 | 13 / 30 / 60 | 5.4; 3.3; 1.2 | 2,448, 1,150 | 2.6; 24, 55 |
| 3 | 5,752 | 2.9 / 7.4 / 29 | 11 / 19 / 46 | 4.6; 2.8; 1.0 | 10, 350 | 1.7; 24, 82 |

**What stands in the way.** At 0.73 to 0.80 ms an operation, 8 saturated cores would serve 10,000 to 11,000 operations/s. Rare bursts keep the rate that holds at about 60% of that.
In round 2, `shared-build` took 1.6 cores for one second, the `search` threads took 3.1 in the next, and admission refused 45 operations. Over 99% of the slow requests of each round fell in 15 seconds.
The bursts are much rarer than in b895d285: round 1 had a sixth of its slow searches at an 11% higher rate.

**What failed in the method.** Each round restarted the nodes and had 9 minutes of load, so one refusal after the fourth minute or so ended its chance. After round 2 the script chose a safe rate for round 3, whose later steps all passed, up to 7,540.
0.3.0 was likewise lowered by refusals at the end of each warm-up, and had held 3,177 in the first measurement. The ratio of the CPU times, 2.2 to 2.5, does not depend on those choices. One process life of 30 minutes would give tighter rates.
