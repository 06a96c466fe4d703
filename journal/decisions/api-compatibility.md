# Which differences from OpenSearch to close

## Problem

The REST suite's 304 listed cases and the 81 listing requests passed, but they cover few options. A model wrote
183 requests for the remaining parameters, mapping options, settings and endpoints, and sent each to both servers.
118 answers differed. Most were a clear 400 here. A few were silent: a query on `_ignored` matched nothing, `fields: ["*"]`
omitted aliases, and `_nodes/os` listed no node.

## Choices

| question | options | choice |
|---|---|---|
| A bulk without a final newline | Accept it, since a truncated line is invalid JSON anyway; or answer 400 as OpenSearch does | Accepting it was built and reverted. The API promises OpenSearch's status codes, and the listing comparison checks this one. With the 400, a truncated upload writes nothing |
| A parameter without effect | Implement, refuse or keep as a hint | `slices`, `human` and `term_vector` (through `fvh`) got their effect, `error_trace` is refused, and `HintsTest` covers the hints |
| Limits | Node options, or cluster settings passed to each user | Cluster settings copied into process-wide values. Lucene's clause limit and the heap are per process anyway. Nodes that share a JVM in tests share them |
| Closing an index | Stop its copies, or only block requests | A block. Teams close an index to change synonyms, and stopping copies would add states to replication |
| Percentiles | The t-digest library, or immutable arrays | Arrays, because results are merged and compared as immutable values. The library was not tried |
| Background reindex | Outcomes in an index, or in memory | Memory. The scroll is lost with its node in either case |

Suggesters, `_field_caps`, `_validate`, `_explain`, date math in index names and `auto_expand_replicas` remain a 400.

## What random requests found

A new seed of `DifferentialTest` found that a query of only negative clauses matched nothing if two of them were
equal, as any two on unmapped fields are. Lucene returns those clauses as a set, whose size was compared with
the list's. After the fix, 2 of 24,000 requests differed (seed 92, 8,000 of each kind). Neither is explained: one score
is 1.8% higher in a query with `murah | -merah | +merah~1`, and one highlight of two term ranges selects another fragment.
