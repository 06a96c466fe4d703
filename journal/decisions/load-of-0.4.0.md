# The highest load of `production`, twice during the work on 0.4.0

Both measurements ran beside af1abdec, by the method of [Performance](../../docs/measurements/performance.md).

| commit | highest steps of 30 s | af1abdec | CPU ms for each operation | ratio |
|---|---|---|---|---|
| 91a55284, with the first shared index | 4,021; 4,971; 5,656 | 3,016; 3,191; 3,793 | 1.22 against 1.92 | 1.56 |
| 1e63004e | 8,645; 7,767; 7,321 | 3,966; 3,715; 3,263 | 0.80 against 1.76 | 2.09 |

The rate of af1abdec differs by 16% between the two machines, so only the ratios compare. In each round the steps of 1e63004e first failed down to 5,000 to 6,200, and later passed 7,300 or more.
Its background threads used up to 1.9 cores in the failed steps and 0.3 to 1.2 in the best ones, so merges after the restart are the probable cause. Its confirmation of 5 minutes at 6,990 failed with a search p99 of 103 ms and 67 refusals.

## Where the time goes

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
