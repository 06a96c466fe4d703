# What remains of a write's cost

## Problem

A design review proposed three more changes of the write path: one encoding of an operation for both WALs and the wire, fewer thread hand-offs, and a reply from
the replica straight to the coordinator. Each changes a protocol or the threading, so its gain was bounded by a profile first.

## Method

Four data nodes with 3 processors each ran on a shared 32-core machine at a load of 80 to 130. The shares are of all samples of async-profiler at 1 ms, without the compiler, in one run of 25 s.
CPU time and wake-ups come from `/proc`. The single writes are `wulan bench --profile wide --mix 1:0:0 --rate 600`, which is a node's rate at the peak. The bulk requests are
`--profile production --listings-per-shard 1000 --mix 200:1:0 --rate 4000`.

| thread, for each write | single: µs | wake-ups | bulk of 50: µs | wake-ups |
|---|---|---|---|---|
| `data` | 811, 886 | 5.1, 4.6 | 131 | 0.43 |
| `client`, with HTTP | 263, 313 | 1.9, 1.9 | 45 | 0.14 |
| `refresh` | 246, 230 | 1.2, 0.9 | 129 | 0.19 |
| `sync` | 192, 221 | 2.7, 2.4 | 43 | 0.54 |
| `write` | 112, 174 | 0.6, 0.7 | 33 | 0.09 |

The profile is flat. A single write costs four times as much as an item of a bulk request in nearly every frame, because each wake-up finds cold caches.

## Options

| change | measured share, single / bulk | verdict |
|---|---|---|
| One `OperationBatch` for both WALs and the wire | All WAL records 1.7% / 1.2%, with their checksums. All messages 2.5% / 1.1%, of which the operations are a part. | Not built. It could save about 1%, and would keep each cached operation in memory twice. |
| Coordinate writes on the HTTP loop | All waits in `epoll` are 8.6% of a single write, over 7 wake-ups. This removes 2, so about 3% with the signals. | Not built. Primaries listen on the data lane, so that loop needs a second connection to each node, or the hand-offs only move to the primary. |
| Do not wake the data loop when a store has applied a batch | One wake-up of 11 | Not built. Searches wait for the number that this completion publishes. |
| Delay the TCP acknowledgement of a request | `tcp_cleanup_rbuf` is 1.6% of a single write | Not built. Linux leaves that mode whenever the delay expires, so an idle connection would need a system call before each request. |
| The replica replies to the coordinator | | Rejected. The primary's searches must see an acknowledged write, and the primary learns of the commit only from the replica's `Ack`. So the `Ack` stays and the count stays 4. Without it, each search of a primary would wait for its uncommitted operations, and so for another node. |
| `WriteScheduler` and `WriteGuard` out of `WritePipeline` | none | Built for structure. The simulator's trace of 40 seeds is equal. |

## The floor

A write from a node without its shard needs 4 messages: the request, the operation, its acknowledgement and the response. `WriteMessageCountTest` shows exactly those.
A client that sends to the primary's node would save 2 of them, and longer pacing shares more fsyncs and wake-ups ([CPU of a single-document write](write-path-cpu.md)). No other lever above 3% was found.
