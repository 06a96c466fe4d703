# The baseline, and how to compare with it

The tag `baseline` is commit `aa8b49a`, the first that did the main job on a real cluster. It is not a
release: it can roll back a write after a promotion (P1, fixed in `d1c5ab7`), and later commits do not open
its data directories.

Highest operations/s on 6 cores, by the method of `docs/measurements/performance.md`: three alternating runs with
110 s of warm-up, 88 s of rate search, `-Xms2g` and the newer commit's generator.

| profile | OpenSearch, best of any run | `baseline` | `0cffe31` | ratio of medians | CPU ms an operation, medians |
|---|---|---|---|---|---|
| `market` | 1,194 | 1,784; 1,654; 1,500 | 13,617; 13,617; 14,142 | 8.2x | 2.58 to 0.38 |
| `unique` | 1,254 | 1,575; 1,575; 1,500 | 11,892; 14,142; 14,142 | 9.0x | 2.54 to 0.36 |
| `full-shards` | 990 | 1,365; 1,418; 1,505 | 11,314; 11,314; 11,314 | 8.0x | 3.01 to 0.48 |
| `wide` | 199 | 680; 673; 742 | 11,238; 12,728; 12,728 | 18.7x | 5.58 to 0.42 |

Sale-gone p99 fell from 557-1,163 ms to 47-101 ms, and the bulk load rate of a new cluster rose 1.4 to 3 times.
The baseline may gain from a longer warm-up, as OpenSearch does; that was not measured.

## What went wrong in measuring

- **A short warm-up overstated the gain.** After 130 s, `d7f7395` (`market`: 11,238; 12,526; 12,255)
  seemed to be 18 times OpenSearch. But OpenSearch passed rates late in each search that it had failed
  earlier. In a 15-minute run its CPU time fell from 6.9 to 4.6 ms an operation and was level after ten minutes.
- **The data grew with the rate.** 8% of writes create an ID, so 12,000 operations/s would triple `wide` in
  about five minutes while OpenSearch's copy hardly changed. Comparisons now use `--constant-size`.
- **Doubling the rate wasted steps**, and the coarse steps explain the repeated figures above. Hence `--max-step-factor`.
- **The best step hides stalls.** In all nine runs of `market`, `unique` and `wide`, `0cffe31` had a step with a
  p99 of 2 to 4 s after about a million operations, and 6 of 12 runs of 40 s at 85% of the highest rate missed the
  bounds. A needless rewrite of the WAL was fixed afterwards, and no step of `06ecf0f` exceeded 1 s. Its first
  step, about 110 s into the load, still failed in 11 of 12 runs (114 to 569 ms), mostly at a rate that passed
  later. That is not diagnosed, and 85% was not tried again.
