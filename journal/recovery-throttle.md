# The recovery throttle

## Problem

Rebuilding a lost node should keep search p99 within 1.1 times its value, while moving twice the bytes
of a fixed 40 MB/s limit. The setup and the final figures are in `docs/replication.md`: four machines
with 2 cores, 24 s runs, rates for the whole cluster.

## First controller

It watched the time that a shard search spent on the node, kept a moving mean and deviation as the
baseline, and copied 512 KB chunks. Search p99 without recovery was 21 to 40 ms.

| throttle | MB/s | search p99 |
|---|---|---|
| none | 120, 130 | 2,867 and 1,868 ms, with 429s; 19 partial searches in the second run |
| fixed 40 MB/s | 64 | 336 ms |
| feedback | 92 | 3,228 ms, with 429s |

Feedback raised its limit to 320 MB/s while clients waited for seconds. I saw two likely causes and did
not separate them. The tunnel between the machines was the busiest shared resource, and time spent on
the node does not include it. And the run followed an overload, which inflates a mean and its deviation.

On one busy machine the same controller erred the other way: three recoveries of 820 MB took 19, 39 and
6 s, against 14 s fixed and 1 to 3 s unthrottled, because it backed off for other processes' noise.

## Second controller (chosen)

It also samples each request that the node sends as a coordinator, network included. The baseline is the
median of 16 windows, the decrease follows the size of the slowdown, and chunks are 128 KB. The nodes
were restarted with a pretouched heap and a newer build, so no single change's gain is known.

| throttle | MB/s | search p99 | p99 just before |
|---|---|---|---|
| none | 179 | 118 ms | 15 ms |
| fixed 40 MB/s | 69, 71 | 66, 47 ms | 26, 18 ms |
| feedback | 28, 23, 42 | 27, 37, 40 ms | 18, 20, 20 ms |

The fixed and unthrottled runs do not use the controller, so their improvement probably comes from the
smaller chunks.

## What is missed

Both targets. Without recovery these nodes were already about half busy, over a third of that in the
tunnel, so every recovered byte competes with searches for the same two cores. The limits stayed between
the floor of 8 MB/s and about 50 MB/s. Feedback stays the default because it disturbs searches least; `fixed`
or `none` restore redundancy sooner.

Not tried: pausing recovery for single windows to measure its effect directly, sending files without
copies through the heap, and a separate thread for the recovery lane.
