# Checking every answer of the load generator

## Problem

The main figure counts only if every answer is right. The generator must hold 10 million listings, run
in several processes, survive writes with unknown outcomes, and stay cheap enough not to be the limit.

## Options

The options that were not built are estimates.

| question | option | result |
|---|---|---|
| content | store each document | about 5 GB for 10 million listings, and no check of other processes' listings. Not built |
| | **derive it from (seed, index, id, revision)** | 16 bytes a listing; any process can check any hit |
| bump time | derive it too | a bumped listing would not be the newest, which flatters index sorting and skipping. Not built |
| | **wall-clock seconds, derived milliseconds** | realistic order, and a timestamp from the wrong revision is still caught |
| sold and deleted listings | stay so | Zipf traffic would remove the busiest listings within seconds. Not built |
| | **the next write creates them again** | the skew is stationary |
| unknown outcome | repeat the write | the first attempt may be applied after a later revision, a false lost write. Not built |
| | **never write that listing again** | two possible states; the next slot inherits its traffic |
| visibility | poll every 10 ms | about 50 searches a probe at a 1 s refresh, a large extra load on a slow server. Not built |
| | **10 ms for 100 ms, then 40% backoff, 2% budget** | 13 to 14 searches a probe on OpenSearch; every ordinary hit is checked for staleness as well |

## Cost of the generator

Measured with one thread against a mock server with precomputed responses, 12:5 mix, on a shared machine
(single runs; the second mock had more of the responses precomputed).

| version | 20,000 operations/s | saturation |
|---|---|---|
| vocabulary as `String[]`, alias table as two arrays | p99 lag 330 to 500 ms | below 20,000 |
| vocabulary as one `byte[]`, alias table as one `long[]` | p99 lag 3 to 13 ms, 0.84 to 0.9 cores | about 25,000 |

The guess was that JSON parsing would dominate. It was 22% of the Java samples; regenerating the hits'
content was 60%, with `String.length` on vocabulary words as the top frame, which points to cache misses.
The two changes were not measured separately.

## Evidence

OpenSearch 3.5 gave no wrong answer and no lost write on any profile, with two generators, or with a data
node killed (15 writes with unknown outcome). One overloaded run on a cold cluster gave 13 stale hits,
while the probes measured 7.8 s. Unit tests alter a right answer in each way that the checker claims to
catch, and run the generator against a store that drops acknowledged writes or applies rejected ones.

## A mistake

The loader first chose no replica when the cluster had one data node. Against a cluster that was still
forming, it silently created an unreplicated index, which would have inflated a result. It now refuses.
