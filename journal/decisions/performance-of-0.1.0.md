# The highest load of release 0.1.0, beside OpenSearch

The figures on this page were measured on release 0.1.0. Those of the current store are in [Storage](../../docs/internals/storage.md).

The highest load, in operations per second on 6 cores, at which search and write p99 are at most 100 ms,
writes are searchable within 3 s and every answer is right. The mix is 12 updates to 5 searches to 1 get,
and every write is synced on both copies. Cells list the runs in order.

| profile | Wulan Search `06ecf0f` | OpenSearch 3.5, alternating with it | OpenSearch, best of any run | median / that best | target |
|---|---|---|---|---|---|
| `market` | 15,269; 15,015; 12,542 | 880; 956 | 1,194 | **12.6x** | 10x, met |
| `unique` | 15,269; 14,300; 12,128 | 959; 1,057 | 1,254 | **11.4x** | 10x, met; the worst run is 9.7x |
| `full-shards` | 12,285; 11,700; 9,595 | 883; 990 | 990 | **11.8x** | 5x, met |
| `wide` | 10,832; 12,350; 9,500 | 165; 192 | 199 | **54x** | 10x, met |

A third OpenSearch run timed out without a result while the host was short of CPU. No run had a wrong
answer or a lost write. Larger clusters hold much less for each core: see [Scale](../../docs/measurements/scale.md).

![p99 latency against load on the market profile](../images/latency-load.png)

| at the highest rate | CPU seconds per 1,000 operations | OpenSearch | sale gone from search, p99 in ms | OpenSearch |
|---|---|---|---|---|
| `market` | 0.34; 0.35; 0.42 | 5.8; 5.7 | 78; 83; 86 | 1,122; 1,147 |
| `unique` | 0.34; 0.36; 0.42 | 5.1; 4.6 | 63; 55; 50 | 1,090; 840 |
| `full-shards` | 0.40; 0.48; 0.54 | 5.5; 4.5 | 56; **115**; 83 | 1,171; 1,139 |
| `wide` | 0.41; 0.39; 0.53 | 25.6; 23.0 | 44; 77; 90 | 778; 1,106 |

The target of 100 ms for a sale is missed in one run of twelve. CPU is the limit on every profile: the
nodes use 4.5 to 5.6 of the 6 cores, and write p99 usually passes the bound first. The generator uses at
most 1.4 of its 2 cores.

**The highest rate is that of the best 8-second step, for both systems, and is not a sustained rate.** At 75%
of it (7,100 to 11,500), all twelve 25-second runs of Wulan Search stayed within the bounds, with sales gone in 37 to 83 ms.

## Other workloads

These are from commit `d7f7395`, with 130 s of warm-up and 145 s of rate search for both systems, and then
six steps of 5 s for the search-heavy mix. OpenSearch was tuned on every profile and **not yet fully warm**,
so its figures are lower bounds.

| workload | Wulan Search | OpenSearch |
|---|---|---|
| 1 update to 2 searches, `market` | 7,946; 9,659; 10,304 | 518; 593; 572 |
| `unique` | 8,665; 8,665; 8,665 | 566; 703; 518 |
| `full-shards` | 7,568; 9,814; 8,253 | 518; 565; 544 |
| `wide` | 6,543; 8,672; 8,260 | 124; 105; 110 |
| Bulk load of `unique`, listings/s, new cluster | 31,053; 33,124; 29,642 | 8,930; 12,275; 10,955 |
| warm cluster | 54,177; 73,931; 65,978 | 40,754; 41,700; 36,806 |
| Gets/s on `market`, at least | 79,465; 88,572; 86,655 | 17,451; 26,898; 19,233 |
| CPU µs a get | 51; 45; 48 | 305; 211; 270 |

Neither get rate is a maximum: the generator was saturated on Wulan Search, and OpenSearch passed all
four steps. The [comparison with the first working version](baseline.md) is in the journal.

## OpenSearch's settings and warm-up

OpenSearch keeps getting faster for about ten minutes, which is why the ratios use its best result of any run.
Only `market` and `unique` were run that long. The defaults are better on `wide`, so the alternating
runs use them there, and the tuned settings elsewhere.

| settings | warm-up + rate search | `market` | `unique` | `full-shards` | `wide` |
|---|---|---|---|---|---|
| default | 270 + 140 s | 883 | 937 | 859 | 199 |
| tuned | 130 + 145 s | 617; 951; 680 | 800; 1,182; 673 | 872; 951; 872 | 125; 136; 110 |
| tuned | 200 + 720 s | 1,194 | 1,254 | | |

In the long runs, the last 25 steps or more all failed at 5% above the result.

## Method

Each [profile](../../docs/reference/benchmark.md#profiles) gets a new cluster of 3 masters and 4 data nodes with 2 GB heaps on
6 cores, and a generator on 2 others. The four profiles run at once on an otherwise idle virtual machine
with 32 AMD EPYC cores, one ext4 disk (0.25 ms a synced write) and JDK 25. Both systems get the same
listings, mapping and index settings. No `refresh_interval` is sent, so OpenSearch refreshes every second.
`--constant-size` keeps the faster system's indices from outgrowing the other's. Wulan Search has its default
settings and, in the first table, the shorter warm-up.

    STEP_FACTOR=1.3 WARMUP_SECONDS=110 SEARCH_SECONDS=98 bench/compare-clusters \
      market:7000:11000 unique:7000:11000 full-shards:6000:9000 wide:6500:9500 -- bin/wulan cluster

For OpenSearch, start the same nodes under `taskset -c 0-5` and run the command below. The warm-up and start
rates were 500 and 750 for `unique` and `full-shards`, and 110 and 150 for `wide`. Tuned means
`-XX:ActiveProcessorCount=2` (which `wulan cluster` also sets), `search.concurrent_segment_search.mode=none` and
`cluster.indices.replication.strategy=SEGMENT`.

    taskset -c 6-7 bin/wulan bench --urls $URLS --profile market --constant-size --find-max \
      --warmup 235 --warmup-rate 500 --start-rate 700 --max-step-factor 1.3 --duration 8 \
      --max-steps 100 --search-time 125

The other workloads are `--mix 1:2`, `--mix 0:0:1` and `--phase load`. To redraw the plot, run
`gnuplot latency-load.gnuplot` in `journal/images`.
