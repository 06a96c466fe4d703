# Details of the API that the reference omits

The manual of 0.4.0 states rules and leaves out their rarest cases and internal constants. This file has those cases, as they were at that release.

## Index expressions

| exclusion | effect |
|---|---|
| `-INDEX` | Excludes the index, also if a wildcard has matched one of its aliases. |
| `-ALIAS` | Excludes that name. An index that another name selects stays selected. |
| `-WILDCARD` | Excludes the matching indices, and the indices of the matching aliases. |
| a name that does not exist | Is a 404, as without the `-`. |

An alias that is named in full keeps all its indices, unless an exclusion matches that alias. A request that changes indices or
documents, and a reindex, are a 400 if an exclusion matches an index or one of its aliases but leaves the index selected.
OpenSearch changes that index. It also keeps an excluded alias, hidden index or closed index in some reads, where this server excludes it.

A `remove` action of `POST /_aliases` selects among the aliases that existed before the request, and its alias names take
exclusions. Unlike in OpenSearch, its wildcards never remove an alias that the same request adds, so a swap can be repeated.
Each `index` and `alias` of `add` and `remove` can be a comma-separated list. The wildcards of alias actions skip closed indices.
| Wait for a move | `_cluster/health?wait_for_no_relocating_shards`. It can return just before the old copy leaves `in_sync_allocations` in `_cluster/state`. |

## Documents

A node retries a write across a failover by itself, and the retry applies once. An update is atomic on
the primary, so it never conflicts unless it has `if_seq_no` or an external version. A realtime get always goes to the
primary, whatever its `preference`, and waits up to 15 s for one. An `_mget` with `realtime=false` waits once for each unavailable shard,
and reports that failure for the shard's remaining documents.
A body can be compressed with `gzip` or `deflate`, the latter with or without zlib's framing. `br`, `zstd`,
`snappy` and `compress` are a 415. Any other `Content-Encoding`, such as `UTF-8`, means no compression.
An endpoint that takes no body accepts a blank one, `{}`, `[]` and `null`.
The primary estimates the heap that indexing a document takes, and refuses the document with a 400 if that
exceeds the cluster setting `document.max_indexing_memory` (`64mb`). The error names the largest field.

| part of a document, after analysis | estimate | most that fit alone |
|---|---|---|
| A value or a nested object, once for each multi-field and `copy_to` target | 256 bytes | 260,000 |
| A token whose term the field already has | 16 bytes | 4 million |
| A token with a new term | 80 bytes and 1.5 times the term's length | about 700,000 |
| A character that a character filter adds to a value, counted in steps of 4,096 | 8 bytes | 8 million |
| Nested objects times the document's distinct fields | 14 bytes | 10,000 objects with 450 fields |

A string can have at most 20 million characters. Values that are not indexed cost nothing for their length. An n-gram analyzer reaches the limit soonest: with
`min_gram` 3 and `max_gram` 10, that takes about 90 KB of random text such as Base64.

A bulk request of costly documents is executed in parts, at the pace of the slowest in-sync copy, so that each
copy's backlog stays at a few seconds of work. Items that are not reached within `timeout` get a 429.

The limit never prevents a small edit. A stored document that is at or above it can be updated or sent again
whole, if no field with over 256 values and tokens grows. If a stored document needs more than half of a node's heap,
for example after a mapping change, that node stores it whole and indexes it without the values of its oversized
fields. It logs a warning with the ID, the query `{"exists": {"field": "_ignored"}}` finds the document, and searches
of those fields report the shard until the document is shortened or deleted.

An update that would grow the whole source beyond 100 MiB, or an eighth of the primary's heap, gets a 400. Above that size, an update can
shrink the document, or add up to 1 KiB unless that crosses another MiB. A get, hit or scan reserves `http.max_response_memory` before
it reads over 1 MiB of a head or of large values, and gets a 429 if they do not fit; a `_source` filter reads fewer values.

CRLF, byte order marks, blank lines, `//` comment lines and numbers as strings load like a clean file. The items of one
document run in order. Each item is validated against the fields that the earlier accepted items of its shard
have added, and a rejected item adds none.

A number in an action line can be written as `5`, `"5"`, `5.0` or `5e0`. `version` -3, `if_seq_no` -2 and
`if_primary_term` 0 mean that the parameter is not set.

| defect | result |
|---|---|
| An invalid document, update body, ID or parameter value | Only that item fails. Its error has the cause and a `line` field. |
| A malformed action line, an unknown key in it, no final newline, or UTF-16 | A 400 that names the line. Nothing is written. |
| A date in another spelling | That item fails, naming the value and the field's `format`. Add the spelling to it: `strict_date_optional_time\|\|yyyy-MM-dd HH:mm:ss`. |

| value | result |
|---|---|
| `"15.000"`, `"1.500.000"` or `"15,000"` in an integer field | 400, because the separator can mark thousands or decimals |
| `"15.5"` or the JSON number `15.5` in an integer field | 15, unless `coerce` is `false` |
| `20260301` with the format `date_optional_time\|\|yyyyMMdd` | 1 March 2026: a year without a sign has at most five digits |
| An object in place of a value, with `ignore_malformed` | Skipped, and the field is listed in `_ignored` |

A value that the stored version of a document already has in the same field is never refused as ambiguous. Nor does a
later mapping refuse it, such as one with `coerce: false`, `dynamic: strict` or a new field of another type: the write
succeeds, the value stays in `_source` without being indexed, and `_ignored` lists a mapped field. Whitespace, escapes, the order of members, dotted
keys and the spelling of a number can differ from the stored value. Its JSON type cannot, and an indexed value cannot change to a refused notation. If new fields for the stored values would
exceed a limit, the write maps none of them.

A `format` takes OpenSearch's names, also in camel case, `epoch_second`, `epoch_millis`, `epoch_micros`, and Java
patterns. Weeks are those of ISO 8601, unless the field has a `locale`. Aggregations and fetched fields use the field's `locale` and `print_format`.
Dates are indexed in milliseconds.

### New fields

| values of the field in its first document | type |
|---|---|
| Integers | `long` |
| Decimals, or decimals and integers such as `[1, 2.5]` | `float`; `double` if one of the integers has over seven digits |
| Numeric strings, with `numeric_detection` | The same; an integer beyond 64 bits stays a string |
| Strings that match `dynamic_date_formats` | `date` |
| Other strings | `text` with a `keyword` multi-field |

A dynamic template has the conditions `match`, `unmatch`, `path_match`, `path_unmatch` and `match_mapping_type`.
They take wildcards, or regular expressions with `"match_pattern": "regex"`. If its mapping names no type, each new
field gets the parameters that its own type has, so `{"index": false}` does not apply to an object.

### Index templates

Component templates, the index template and the create request are merged in that order, as are legacy templates
by their `order`. Fields are matched by path, in dotted or nested notation. Objects and `_meta` are merged, and a
later leaf field replaces an earlier one with all its parameters. A dynamic template replaces the one of its name;
in legacy templates, the later list replaces the earlier. Except with legacy templates, a layer that makes an object
a leaf or `nested`, or the reverse, is a 400. A `null` setting resets that of an earlier layer. An index pattern with a comma or a space is a 400.

A refused definition gets one error that names up to 50 unsupported settings, fields and components.

An excess is a 400. The limits of regular expressions also apply to dynamic templates and to the `rename_pattern` of a restore. They
count steps and calls, so every node gives the same result. A write is not charged for the texts that the stored version of its document already has.
The limits of
definitions apply when an index or a template is created or its analysis changes, so an existing index keeps working. The master builds
analyzers on a background thread.

When a copy indexes, fetches or highlights a stored text, or `more_like_this` names its document, that text gets 500 million steps and 640 for each character instead of the
first two amounts. Earlier releases had no limit, so an index of an earlier analysis version has other rules for its stored texts:

| work on a stored text of an earlier index | steps | beyond them |
|---|---|---|
| Indexing, also after a replay, an update, a catch-up or a restore | No limit, because a primary has completed the same analysis | |
| `fields` and highlighting | No limit, for the same reason | |
| A `keywords_pattern`, which earlier primaries did not run | Those of a stored text, and 4 for each pair of its own characters, up to 20 billion | Searches of the field report the shard until the text is changed |
| The first write after a mapping change that adds the text to another field | The same | The write is a 400 |
| `fields` and highlighting of a field that writes do not analyze, that takes values from a field of a non-string type, or that was added or given more values after the index was created; highlighting with `max_analyzer_offset` or `matched_fields`, or of a text with U+0000 | The same | The value is omitted |
| `more_like_this` | The same | The search is a 400 |

## Writes

Stamps are compared within one routing, because a listing that has changed its routing is live under one and deleted under another. A record
therefore keeps the deletes of its last 32 former routings until `index.gc_deletes` has passed. Three rules apply across routings:

- A client's write in the destination refuses the copies of every routing that have a lower external version.
- A copied document replaces a live one of another routing unless that has a higher external version.
- If one source index has two live documents with one ID for one shard of the destination, the second is a version conflict. If one of them was written during the job, the job first waits 1 s for the
  delete that would complete a routing change.

A document of the destination gets a new `_seq_no` when a reindex adds a former routing to it.

A document with an external version that `query`, `slice`, `max_docs`, a script or an alias filter excludes leaves a **version marker** in the
destination, unless that has a live document with its ID. The marker refuses older events until `index.gc_deletes` has passed. It accepts
the excluded version itself, unless a write without a version had followed it. It refuses no document of a later reindex,
and a delete in the destination keeps its own version beside it. So such a reindex reads the versions of the whole
source, however few documents it copies, and `requests_per_second` does not apply to that step.

`apply` deletes a document only if the tombstone's stamp is higher. If either has no external version, it deletes only a document that
no client has written since a reindex of release 0.4.0 or later copied it. With `"version_type": "internal"`, it compares nothing.
A job with a `slice` deletes only the IDs of that slice. A tombstone has no source, so `query` does not select among tombstones. An expired tombstone deletes nothing.
`apply` is a 400 together with `max_docs`, `"op_type": "create"`, a new routing or a second source index.
Before format version 4, a record kept no former routing, and a copy without an external version looked like a client's write.
If the destination was created before that version, a reindex therefore looks up each ID of its source in every shard of the destination.
With `apply`, it does the same in a destination that a live reindex or a restore has filled. For a document whose routing has no live document in the source, `apply` has these results:

Such a document can count as one conflict for each source shard that has had its ID. To end the conflict, delete the document in the destination, or reindex into a new index. `"version_type": "internal"` deletes it too, if its routing has not changed.

An item with another name or routing than the previous item of its ID starts only when that item has its outcome, so each such change adds a
round trip. If that outcome is retryable, the ID's later items get a 503 and are not executed, even if they address an unrelated index.
Items that have not started 1 s after the request's `timeout` get a 429.

A node retries across a failover by itself. The retry applies each item once, and returns the first
result of a no-op or a failed item that a later write of its document has followed.

A successful update that asks for `_source` always has `get`. After a retry, the update's own version can be gone.

| `get` | meaning |
|---|---|
| has the `_seq_no` of the item | It holds the source that the update produced. |
| has a higher `_seq_no` | It holds a later version of the document. |
| has `"found": false` | The document has been deleted since. |
| has `"found": false` and an `error` | The update was executed, but the document could not be read, or the client's credential no longer permits that. |

An item fails alone if the last copy cannot read its document. Without a master, the items that add a field get a 503 after nine tenths of the
`timeout`, and so do the later items of their documents. The others are then executed.

A bulk request can update more documents than fit in memory. The primary executes it in parts, and
serves other requests between them. The remaining items of a shard get a 429 if the request's `timeout`
(60 s) ends first, or if the returned sources exceed their node's share of `http.max_response_size`, which is divided by the number of updates.

A request is an *import* if it has at least 64 items, or several items with 48 KB of sources. The batches of a
reindex or a write by query usually are. Imports use the capacity that other requests leave:

- A primary executes an import in parts, and runs waiting small writes between them.
- A node starts only as many parts as it indexes in about 25 ms, or in 100 ms if it has had neither a small write nor a
  search of an imported shard for 10 s. A small write on the same shard waits for that much.
- Imports are indexed by threads of their own, with half of the normal CPU share on Linux. On a copy that is being searched, an import is
  acknowledged once it is indexed, so searches do not wait for it. The first search after 30 s without one waits for the backlog.
- Imports cannot take the last quarter of the memory for unanswered writes.

The node that receives a write admits it. While the writes of an index are overloaded, they run as imports whatever
their size, so they yield to those of other indices.

Each primary also bounds its own queue, which protects a single busy shard. When more than 64 imports wait on it and the oldest has waited for
`cluster.write.max_queue_delay` (100 ms), it rejects those that have waited that long, and their items get a 429. The same
rule applies to small writes, with 20 times the delay. A primary rejects nothing while it waits for a silent replica, or within 5 s after that or
after its promotion.

A write follows its alias. If the alias is moved, removed or changed before a primary has executed the write, the node resolves the name again and checks
the client's credential again. The same holds for a write, a get or a refresh whose index is deleted, or replaced by a restore. A name that no longer exists is then a 404, and creates no index.

`"acknowledged": true` from an alias request, or from the creation of an index with aliases, means that every active primary of the former index has committed the writes
that it had begun, and executes no further write through the former alias. So a copy of that index that starts afterwards has all of them. After `false`, send the request again; a `remove` action then
needs `"must_exist": false`. A shard without an active primary does not delay the acknowledgement, and it commits or discards those writes before a copy can read it.

A write through an alias that has just been moved or changed waits until every node that serves clients has applied the change, so a read through any node sees the write.

A field that was mapped after a document's last write does not exist for that document, as in a search.

## Jobs

| Other aliases | They move in the same step, with their filters and routing, and replace those of the same name on the destination. The job fails with a 400 if the destination's mapping would make a filter invalid, or if a newer analysis version would read its comparisons or field aliases differently. |
| Mapping changes | The swap would undo an explicit change of the old index's mapping, `index.analysis` or `index.query.default_field`, so that is a 409, also after the swap while the old index has its write block. Change the destination instead. A write that adds a field succeeds, and the field reaches the destination as in any write. |
If a node fails during the swap, writes wait for up to 3 s and the job tries again; once the alias has moved, they wait until that
node's state lease has ended, about 0.2 s. If all masters fail during the swap, writes wait for one to return.
A live reindex copies in passes, each of which covers the writes up to its start, and it swaps once a pass is short. An edit that keeps a document's large values is copied without them, unless `source._source` filters the sources.
The task's `progress` and `bin/wulan admin jobs` show how far the job is behind:

| field | meaning |
|---|---|
| `lag_operations` | The source's writes since the start that the job has not reached, as of each shard's last batch. |
| `lag_millis` | The destination has every write that is older than this. |
| `remaining_millis` | An estimate, which is missing while the passes do not become shorter. |
| `shard_write_limit` | The writes a second to which the job has slowed each shard of the source. It is missing without a limit. |

If clients write faster than the job copies, it slows them so that it still catches up. That happens once it has copied the existing documents, and two passes in a row have
taken over 1 s and over three quarters of the previous pass's time. It then limits each shard to half of its own rate until the swap. Writes above that limit wait, and
can get a 429 as in any overload. A job with `requests_per_second` never slows a client, so set it to a high value to prefer the edits. Such a job swaps only once
it is faster than they are.

A reindex also copies the documents that change their routing while it runs, and the IDs that are deleted and created again. It removes a document that it has
created under a former routing, whatever `dest.deletes` is. A move is two writes, and the job can end its reading of a shard between them. The copy then has the document twice, or not at all, as the source had at
that time. Of a document that is moved and then deleted, the job keeps one copy, or none if `dest.deletes` is `apply`. In four cases, the job cannot follow a move, and ends with a 409 that asks you to start it again:

| limit | value |
|---|---|
| running jobs | 200; a further one is a 429 |
| size of a job's query | 4 MB |
| listed matches on a node | an eighth of the heap; further streams wait, and a stream with over an eighth of that searches again for the rest |
| retained outcomes | 1,000 of jobs with `wait_for_completion=false`, each with its first 10 failures; a waiting client gets up to 100 failures |

A job fails with a 409 if an operator accepts data loss in a shard that it reads or writes, if the alias that it writes to leaves its index, or if the destination alias of a reindex gets another write index.
So does a write by query whose alias gets another filter, or a routing that excludes one of its shards. The running batches are completed first.
The deletion of the client's credential cancels its jobs, whose outcomes then have a 401.
The counts of a job that has failed lack the shards that are unavailable. A job whose index is replaced by a swap or a restore while it is being planned is planned again. Starting and ending a job need a master. When a job moves to another node, `retries` and `throttled_millis` continue from their values at its last batch.

### How a job runs

| part | runs on | does |
|---|---|---|
| record | the masters | Holds the definition, the throttle and the outcome. Moves the job when its owner stops, restarts or goes offline, so a drain never waits for a job. |
| owner | any node | Schedules batches, and adds up their counts. It keeps nothing that it cannot read from the cursors. |
| batch | the node of a source primary | Reads documents and writes them to the destination. `CopyItems` creates the writes, and `ReindexConflictPolicy` merges them on the written primary. |
| cursor | each written shard | Holds the position and counts of each *stream*, a part of a source shard. The primary ignores a stream's writes up to its position. |

Matches are written in the order of their IDs, which no edit changes. A live reindex reads in the order of `_seq_no`, so an edited
document comes again. A shard's 16 most recently used cursors are one tombstone with an empty ID, which never expires. It is logged before the operations of
its batch and lists them, so after a failover it covers exactly those that survived. The other cursors are in one further tombstone for each 64 streams. A write by query with `max_docs` searches only
above the cursor, and searches again if an earlier batch has moved the cursor meanwhile.

A reindex that is not live records each source shard's last `_seq_no` at its start. Its second pass reads tombstones and version markers in the order of `_seq_no`.
The first pass can have missed only a document whose shard has had a tombstone of it since the start. So for each such tombstone or recreated document, the batch reads
the ID from every shard of the index, and writes all of those records together. A later write of an ID replaces its record, so the pass ends only when a batch reaches its shard's last operation. It gets there in rounds, each of which reads the operations up to its own start. Each copied record names its job, which tells a document that the job has already counted.

| state version of a swap | source | destination |
|---|---|---|
| start | keeps all tombstones | takes only the job's writes |
| hold, once a pass over the new operations is short | Writes wait. The job copies the last ones, refreshes both indices and compares their counts. | |
| swap, only if that same hold is still set | Is write-blocked. A waiting write that no earlier attempt has executed is routed again. | Has the alias. Writes wait. |
| end, once no node can still resolve the alias to the source | | takes writes |

## Search

This includes a write that added a field. A node compiles a search with the mapping that it has once all its readers
are open. If it refuses the search, for example a sort on a field that it does not know yet, while another node of the
search has a later cluster state, its shards are searched once more with that state. If the search fails, and another shard
has failed for another cause, the response has that status, such as 503, instead of the 400 for the unmapped field.

| no copy of a shard is readable or reachable, although one is on an online node | the copies are tried again for 30 s or three quarters of the `timeout`, and without a master once; then the shard fails |
| the only in-sync copies of a shard are on nodes that the master has marked offline | a copy is searched if its node answers a probe within 500 ms, the master confirms during the search that it is still in sync, and the node has the index's latest mapping and settings; otherwise the shard fails |
| all in-sync copies of a shard have restarted, and none is active yet | searches wait for one until 30 s after the first of them asked, and for at most three quarters of their `timeout` |
A round that starts near the `timeout` gets up to 5 s more, or the `timeout` again if that is shorter.

In an `_msearch`, an invalid value, a conflict of options or a failed document lookup fails only its search. The whole request fails for
invalid JSON, an unknown key, query type or aggregation type, an `action_request_validation_exception`, an inexact `track_total_hits` with
`rest_total_hits_as_int`, a missing role or an exceeded limit of lookups. A `like` item without `_index`
is read from each index of its search, with the routing of the aliases that select it, and applies only to that index; with a point in time, it is a 400.

A `filter_path` never hides the failed item of an `_msearch`, `_mget` or `_bulk`. If it would show neither the item's `status` or
`error` nor the `errors` of a bulk, the response is not filtered.

A terms aggregation that needs a further round repeats the whole search. The hits, the total and the aggregations of a
response therefore come from one reader of each shard. A reason in `_shards.failures` is cut to about 2,000 characters.

Numbers are ordered by their exact values, also if a field has different types in the searched indices. The `float`
4.9 is then above the `double` 4.9. Such a search shows it as 4.900000095367432, and does not round `search_after`.

OpenSearch lets a client send the first ID for every page. The cluster setting `search.scroll.allow_first_id_reuse` permits that here.
A node then cannot tell that a response was lost after it had been written to
the client's connection, so a repeated request skips that page, also for a client that sends the latest ID. Such a client gets
the third page and then a 409, unless it stops there because that page is the last.
A scroll request without `scroll` returns its page and closes the scroll.

1. **Copies.** The coordinating node picks a small set of nodes that holds every shard, starting
   with itself. It keeps to one copy set, and shifts traffic away from the set that has the slowest
   host, the longest queue or a silent node. Each gets one request. A search with a `knn` query picks them by a hash of
   its query instead, unless one of them is congested.
2. **Query.** A node decodes and compiles the query once, searches all its shards against one shared bound, and
   returns one reduced result. If searches with the same structure have taken over 2 ms and its pool is idle, it splits the
   shards among threads, or the documents of their shared index.
3. **Fetch.** A node ranks and fetches only its likely share of the page. It also counts only
   its share of `track_total_hits`. If it turns out to hold more, it gets a second request. Beyond 256 KB,
   the hits of `top_hits` are fetched only for the buckets of the response.
4. **Hedging.** When a node has answered nothing for 50 ms, or four times the mean latency if that
   is longer, its shards are also sent to their other copies, and later searches avoid it. The
   wait for a node ends when the master marks it offline. A late answer is still used if no other node can
   answer one of its shards. So that hedges do not feed an overload, a coordinator sends at most 200 of them at once, and then one for each 10 responses.
   A request that has used half of its timeout is always hedged.

A node gets fewer searches in these cases, as long as its shards have other copies. A `preference` string disregards the
last two.

| node | its share of searches |
|---|---|
| was silent for 200 ms or more | none for 15 times as long as the silence, at most 15 s |
| is shutting down, still replays its log, or is slow | none |
| has just started | rises from a tenth to all over 30 s |
| sends or receives the files of a recovery | half |


`SearchAttempt` runs the phases that a search needs. A phase is one class that implements `SearchPhase`. If it requests another query, the search returns to `QueryPhase`.

| phase | task |
|---|---|
| `StatisticsPhase` | Sums the term statistics for `dfs_query_then_fetch` |
| `QueryPhase` | Queries the nodes, and merges their hits into the page |
| `PageComposition` | For a composed page: sets the depth of each ranking before the query, selects the hits or requests a deeper query after it, and sets their scores after the fetch |
| `FetchPhase` | Fetches the hits of the page that the nodes have not sent |
| `RefinementPhase` | Merges the aggregations, and requests queries until the terms aggregations are exact |
| `TopHitsPhase` | Fetches the deferred hits of `top_hits` |
| `ExpandPhase` | Searches the `inner_hits` of a `collapse` |

`ShardAttemptTracker` checks that each shard of a round ends in exactly one result or one failure. `HedgePolicy` decides when a request is stalled, and `RetryPolicy` what follows a failure:

| failure | reaction |
|---|---|
| A copy refuses the request as invalid. | The shard fails. |
| A copy fails otherwise. | The shard goes to its next copy, and waits for an unavailable one as above. |
| A fetch fails. | That node's shards are queried again, with the content of all hits. |
| A copy fails whose readers a terms aggregation has pinned. | The search restarts, at most three times. |
| Concurrent searches exhaust a memory pool. | The search restarts alone. |


One executor searches a node's shards of an index, on the index of each segment of the shards or of their shared index. It
evaluates each clause on a bit set of a segment's documents. It returns exactly what
Lucene's collectors return, scores bit for bit (`ExecutorEquivalenceTest`). No result is cached; a segment keeps only some derived tables.

| part of a search | by the executor | by Lucene |
|---|---|---|
| matching and scoring | term, terms, patterns, match, multi_match, synonyms, phrases without slop, bool, dis_max, constant_score, exists, function_score, boosting, distance_feature, range, distance, box, and a nested query as a filter | any other clause, such as a phrase with slop or a nested query that scores, on the documents that the other clauses leave |
| ranking | by score, or by a number, date or distance, with further keys | a keyword, nested or `_shard_doc` key, and `track_scores` with a field sort, on the executor's matches |

Most searches take two passes over the node's segments.

1. The first pass counts matches until there are more than `track_total_hits`. With aggregations it finds every
   match. Filters on a segment's sort fields limit this and all later work to ranges of its documents, in which the rarest clause finds the candidates.
2. The second pass ranks. All shards share one threshold, the worst hit of the page so far. It always continues
   with the segment whose bound is best, and ends when no bound reaches the threshold.

| order | how the second pass finds a segment's best hits |
|---|---|
| a number or date | It visits the documents in the order of their values, and tests the query only on those. If matches are rare, it takes the blocks with the best bounds, or else filters the segment, with the threshold as one more range filter. |
| a distance | It visits the blocks of matches in the order of their boxes' distances, after the nearest few have set a threshold. |
| the score of terms | It ranks one tier of one term's postings at a time, and only the documents whose terms, length and shard can reach the threshold. A decay on a date or integer becomes a range filter. |
| a constant score | It visits the documents in the order of `_seq_no`, which breaks the ties. |

- A search with a clause or sort key that Lucene evaluates, over 32 scored terms, `min_score` or `terminate_after` takes one
  pass, which ranks each segment's matches as it finds them.
- A `rescore` ranks each shard's window in one pass, and the executor scores its queries on those hits.
- The terms of a query are looked up in all segments together, so that the processor overlaps the cache misses.
- Range filters and bit set operations use the JDK's Vector API, which `config/node.options` enables. A node's JVM
  reports this incubator module in one warning at its start. Without the module, or on a processor with vectors
  under 256 bits, plain Java gives the same results.
- A search checks its deadline after every few thousand documents or terms, also in Lucene's clauses and in
  aggregations. After its `timeout`, it stops within milliseconds.  So does the fetch, between two hits.

`terminate_after` keeps each shard's first hits in the order of `_seq_no`, also under an index sort.
Aggregations then see the matches up to the first hit that it excludes.

The order of a segment changes no hit, count or score. Only `percentiles`, which are estimates, can differ between two copies.
A sum adds its values as doubles without any rounding, and is rounded once, so the grouping of documents into shards, nodes and threads does not change it.
Until an upgrade from 0.3.0 is finalized, each node rounds its own part.


**Cancellation.** A search stops on every node when its client disconnects, or on `POST /_tasks/ID/_cancel`, which
fails it with a `task_cancelled_exception`. A request that has lost against its hedge stops too.

**Expensive searches.** A node's search that has used 20 ms of CPU time, or has run for 1 s, becomes a long search. The pool gains a thread in its
place, and the long searches take turns: on half of the processors while there are short searches too, and otherwise on all.

**Overload.** A data node starts an index's searches ahead of the backlog of another index. The coordinating node
admits only as many searches of an index as the data nodes can start within about 40 ms.

**Memory.** A search's results count toward `node.max_reserved_memory` for as long as a node holds them.
So do its compiled query, the candidates of its sort, the search of an open scroll, and a flushed tail segment that a search or a scroll still reads. The term
caches of aggregations, at most an eighth of the heap, count too. While a node is
over that limit, a search that has kept such a segment for 100 ms ends with a 429.

Large searches reserve memory part by part, so they can reject each other although each fits alone. A rejection of a part that is within the limits by itself has
`"durability": "TRANSIENT"`. Each coordinating node queues up to 128 such searches, and repeats them one at a time after a random delay. A search gets the 429 after five repetitions, or once
5 s or half of its `timeout` have passed.

| limit | value |
|---|---|
| searches in progress on a coordinating node | 2,000, and 1,000 of one index |
| search queue of a data node | 2,000 requests, and 1,000 of one index; beyond 4 of an index, a wait of 1 s that has lasted for 500 ms; beyond 40, of 500 ms in a burst and of 100 ms afterwards |
| long searches on a data node | 64, or 8 for each processor if that is more; a further one is a 429 after 100 ms |
| searches that wait on a data node for its state lease or for a copy | 10,000 |
| `from + size` | `index.max_result_window`, 10,000; `index.max_inner_result_window`, 100 |
| open scrolls and points in time on a node | `search.max_open_scroll_context`, 1,000 |
| heap of a node's open scrolls and of hits that await their fetch | as much again as `http.max_response_memory` |
| keep-alive | `search.max_keep_alive`, 24 h |
| searches in one `_msearch` | 10,000, of which 32 run at once |
| sort keys | 64 |

## Queries

**Phrases.** A phrase matches each alternative that synonyms or `word_delimiter_graph` give its words.
A removed stop word leaves a gap of one position, whether it is before, after or inside an alternative.
With `slop`, or if a synonym is itself a stop word, each combination of alternatives is one clause. Shingles are no alternatives: a shingle is
one more term at the position of its first word.

The `unique` filter removes a repeated word together with its position. In an index that release 0.1.0
created, it leaves a gap instead, in documents and in queries alike; reindex into a new index to change that.

**`minimum_should_match`** never excludes a document that has the whole text of a full-text query, whatever synonyms the analyzer adds.
A synonym of several words is one clause, and a text with such a synonym requires at most all of its clauses. The synonyms of a stop word are not counted.

**Bounds.** A `range` rounds a bound as the field rounds a value, so `gte: 4.7` matches a `half_float` of 4.7. On any number, a bound
can be `"Infinity"` or `"-Infinity"`. A `geo_bounding_box` includes the points on its four edges, and can have no area.

**Comparisons.** In a `query_string`, `>`, `>=`, `<` and `<=` start a range after a field name. Without one, they do so if the query has no `fields` and the index's
default is `*`, or if it has a `default_field`. Otherwise, and in an earlier index, they are text.

**`random_score`** hashes its `seed` with the document's `_id`, or with the value of `field`. A seeded
order by ID is the same on every copy and after every edit. It keeps 4 bytes of heap for each document or keyword
of a segment that it has scored, as `slice` does.

| key | behavior |
|---|---|
| `_index`, and `text` with `fielddata: true` | Sort as keywords. Such a text field also has `docvalue_fields`. |
| `mode` `sum`, `avg` or `median` of integers | Exact. A sum is a `long` and stops at its limits; the other two round half up. |
| the URL parameter `sort` | Adds keys after those of the body. |
| a `search_after` value between two keys, such as `0.7` on a `long` | The page starts with the next key. |
| a `search_after` value of a floating-point field | Rounded as the field rounds a value, so `4.7` names a `half_float` of 4.7. It is exact if the searched indices map the field differently. |
| a `search_after` value of a date | Milliseconds, a date in the field's format, or date math. |
| the sort value -0.0 | The string `"-0.0"`, because JavaScript would send the number back as 0, which ranks after it. |
| the sort value of a missing `date` or `long` | Also accepted as a JavaScript client rounds it, `9223372036854776000`. |

**`terms` is exact, or says that it is not.** A node returns up to 512 buckets, or 64 with sub-aggregations,
without those that are far smaller than its top buckets.
If an omitted bucket could change the answer, the coordinator repeats the aggregation and asks for more.
That covers every order. It costs least by descending `_count`, by `_key`, and by a `min`, `max`, `avg`, `sum`
or `value_count` of a direct sub-aggregation; any other order needs every bucket.
`shard_size` can only raise the first request; `shard_min_doc_count`, `execution_hint` and
`collect_mode` are validated and do not change the result. When 65,535 buckets from each node, or 32 MB from
all nodes, cannot prove the answer, as for a large field of unique values, the response has the best buckets
found and a `doc_count_error_upper_bound` that is not 0. With an order other than descending `_count`, it is -1.

`sum_other_doc_count` leaves out the terms below `min_doc_count`. If the nodes omit more than 65,535 distinct terms, the coordinator repeats
the search and collects every term's count by a 64-bit hash, for up to 2 million terms in each round. If a write changes a count between two rounds, the rounds
start again on one fixed reader of each shard. If such a reader fails, the whole search starts again on other copies, up to three times. After a round that exceeds a memory limit, they start again with a quarter of the terms in each, up to three times, and then the search fails.
If the `timeout` ends the rounds, the response has `timed_out: true`, the sum is an upper bound, and `doc_count_error_upper_bound` is not 0.

If a node's distinct terms exceed `search.max_aggregation_memory`, it searches the same readers in 4 to 256 passes,
each of which counts a part of the terms. The buckets are the same, and the time grows with the passes.

A node numbers the terms that aggregations have matched, and keeps those numbers for later searches in at most
a sixteenth of its heap. `cardinality` keeps the terms' hashes in as much again. No count is cached.

**A `range` bucket has the documents that a `range` query with the same bounds matches.** Both round a
bound to the precision of a `float`, `half_float` or `scaled_float`, and compare a `long` exactly. The value of
`missing` is never rounded.

**`top_hits`** reports the search's `matched_queries` and nested `inner_hits`, and takes `explain`. Without a `sort`, it applies the search's `rescore`.

**A path** in `order` or a pipeline leads through single-bucket aggregations to `_count` or a metric, such as `a>b.std_upper`. A pipeline can also read a numeric `_key`,
the number of buckets with `a._bucket_count`, and one bucket with `a['key']>_count`. `bucket_sort` works under every multi-bucket aggregation, and does not change the `after_key` of a `composite`.

**`cardinality`** is exact up to `precision_threshold` (3,000 by default), and a HyperLogLog estimate
with a standard error of about 0.8% above it. The estimate differs from OpenSearch's.

**Percentiles** are exact up to 1,000 values a bucket (10 times `tdigest.compression`), and a t-digest
estimate above that. `QuantilesTest` bounds its error at 0.25 percentage points of rank on skewed prices.

| limit | value |
|---|---|
| automata of one search | 16 MiB; 20,000 states for a regexp |
| characters of a fuzzy term | 255; the squares of all terms' lengths add up to at most 200,000 |
| query string | 32,000 characters, 500 groups, depth 100 |

| case | OpenSearch 3.5 | Wulan Search |
|---|---|---|
| a phrase with a stop word next to or inside a synonym | can lose the gap or the alternative, and miss the text itself | matches it |
| a stop word that has a synonym, in a phrase or with `operator: and` | requires the synonym, and misses the text itself | matches both |
| a phrase with one alternative that contains another, as in `rice, rice cooker` | can try only one of them | tries both |
| `minimum_should_match` on a text with a synonym of several words, or with a stop word that has a synonym | can require more clauses than the text itself matches | matches it |
| a `synonym` filter of a search analyzer that gives the last word a longer alternative | requires that alternative's further words, and misses the text itself | matches both |
| `analyze_wildcard` on a synonym of several words | makes prefixes only at the longest alternative's last position | makes the last word of each alternative a prefix |
| an analyzed prefix that is a stop word, in `simple_query_string` | a clause that matches nothing | no clause |
| a prefix or pattern on a field with the `lowercase` tokenizer | not lowercased | lowercased |
| `case_insensitive` in `term`, `prefix` and `wildcard` | folds ASCII only | folds every letter, so `é` matches `É` |
| `case_insensitive` wildcard on a keyword with `index: false` | matches nothing | matches |
| a fuzzy term that expands to the term of another clause | scores both with the frequency of either, by a hash order of the process | scores each with its own |
| `dfs_query_then_fetch` | omits the statistics of a shard on which a clause has no expansion | counts every shard |
| `dfs_query_then_fetch` with a term both in a fuzzy or `cross_fields` clause and in another one | scores both with the frequency of either | scores each with its own |
| `exists` on a `geo_point` without doc values | also matches `[]`, and a point that is neither indexed nor stored | matches neither |
| `more_like_this` with a text and several `fields` | searches each word in the field where it is most frequent | searches it in every field |
| a `like` item without `_index`, in a search of an alias with a routing | reads it without that routing, and can miss it | reads it with the routing |
| a boosted pattern in `fields` that matches a field and its alias | applies the boost twice | applies it once |
| a `search_after` value from the source of a `half_float` or `scaled_float` | not rounded, so the page can repeat or skip the hits with that value | rounded as the value is |
| a bound of a `range` on a `half_float` | rounded to 32 bits, so `gte: 4.7` misses a value of 4.7 | rounded as the value is |
| an infinite bound on a `float`, `half_float` or integer, or one that overflows a `float` or `half_float` | 400 | accepted |
| the bound `"NaN"` on a `double` | above every value | 400 |
| a point on the south or west edge of a `geo_bounding_box`, or on the antimeridian with the other sign | omitted | matched |
| a `geo_bounding_box` with equal `top` and `bottom`, or `left` and `right` | 400 | matches the points on it |
| a list of words or rules with a byte order mark, line ends, surrounding spaces or blank lines, also `stop_words` of `more_like_this` | keeps them, so a word has no effect or a comment becomes a rule | reads it as a clean list |
| `ignore_case` of a synonym filter | deprecated | matches the rules in any case |
| a `range` with two keys for one side, such as `gt` and `gte` | the later key wins in a search, but a hash order decides in an alias filter or a `_delete_by_query` | the later key always wins |
| a `range` with a `null` bound beside another key for that side | a later `null` removes the bound | ignores the `null` |
| a `range` as the `negative` clause of `boosting`, with more matches than `track_total_hits` | can omit `negative_boost` | applies it |
| the `boost` of a `bool` whose `filter` or `must_not` has a `function_score` with `min_score` | counts towards `min_score` | does not change what is excluded |
| a `boost` on or around a `function_score` with `min_score`, in a count or a search with a field sort | is dropped, so other documents match than by score | the same documents match |
| several queries in the `filter` array of a function | applies the last one | requires all |
| a negative `epoch_millis` value as an inclusive upper bound or a `term` | excludes that millisecond | includes it |
| a date that is a JSON number with a fraction | 400 | read as the same digits in a string |
| `_index:a*b` in a `query_string` | matches nothing | matches the indices of that pattern |
| `_id` among the `fields` of `multi_match` or `query_string` | searched | 400 |
| `inner_hits` under `must_not` or in `rescore` | ignored | returned |
| `routing` that shares no value with the alias's `search_routing` | searches all shards | searches none |
| `indices_boost` that names a missing index | 404 | boosts nothing |
| `_explanation` | | the same score; parts of the tree have another shape |
| `slice`, `random_score`, `include.partition` | | other hash functions |

| case | OpenSearch 3.5 | Wulan Search |
|---|---|---|
| a `scaled_float` in an aggregation | reads 0.7 as 0.7000000000000001, which can be in another bucket of a histogram | reads 0.7, and has the buckets of a `double` |
| the sort value -0.0 | a number, with which a JavaScript client skips hits | the string `"-0.0"` |
| `search_after` with a fraction on an integer field | truncates it, and can skip or repeat hits | starts with the next key |
| the `mode` `sum` of `integer`, `short` or `byte` | an `integer` that overflows; a missing value is 2147483647 | a `long`; a missing value is that type's limit |
| a `long` above 2^53 in `avg` or `median` of a sort, in `range` bounds or in `missing` | becomes a double | exact |
| a `plane` distance across the antimeridian, in a `unit` other than meters | goes around the globe | is the shorter way |
| the sort option `nested` | any field and depth | numeric, date, boolean and geo fields of top-level hits, without `max_children` or an inner `nested` |
| bounds of a `range` aggregation | rounded or truncated to the field's type in some executions only | always as in the `range` query |
| `include` and `exclude` of a `float` field | compare as doubles, so `0.7` matches nothing | round to a float first |
| a fraction in `include`, `exclude` or `after` of an integer field | truncated | equals no key |
| `composite` on a field with several values | counts a document twice if two values give one key, and can omit values under a query on that field | counts each key once |
| `min` of an unmapped field under a bucket aggregation | empties the parent's buckets | counts them |
| `min_doc_count: 0` | lists the terms of deleted documents until a merge | lists only the terms of live documents |
| `min_doc_count: 0` under a parent bucket | omits terms of shards without that bucket | lists the terms of all shards |
| `hard_bounds` of a `date_histogram` | rounded in some executions only | always rounded |
| `hard_bounds` of a `histogram` with `offset` | ignore the offset | apply to the bucket keys |
| a `nested` whose path is not below that of an enclosing `nested` | can count all objects of a document in one parent bucket | counts them in each parent bucket, as after a `reverse_nested` |
| an aggregation on `_seq_no` | computed | 400 |
| the buckets of `filter`, `nested`, `reverse_nested`, `missing` and `global` | not limited | at most four times `search.max_buckets` |
| the `buckets_path` `_key` of a date bucket | 500 | the key as a number |

| case | OpenSearch 3.5 | Wulan Search |
|---|---|---|
| `plain` with a phrase at the end of a value | does not split the next value, or the next hit, before that position | splits each value alone |
| `plain` with a phrase prefix | also marks values that lack the prefix, and n-grams beyond the `slop` | marks the phrase |
| `plain` with `require_field_match: false` and boosted fields | weights a term by a hash order of the process | by the order of the fields |
| `plain` with `order: score` | rounds the difference of two scores, so a fuzzy match can precede an exact one | compares them exactly |
| `unified` with `order: score`, `require_field_match: false` and a `range` on a keyword | weights its matches more than those of a prefix | weights both alike |
| overlapping tokens | the tag ends with the last one | it ends with the longest one |
| `fvh` with a phrase prefix, or a phrase with synonyms | marks the phrase | marks its words throughout a field that has the phrase |
| `fvh` with `require_field_match: false` and a pattern on another field | marks the matching terms that the other field has | marks every matching term |
| `fvh` with `order: score` and `number_of_fragments: 0` | ignores the order | applies it |
| `fvh` with `no_match_size` on a field with several values | can return nothing | returns the start of the first value |
| `max_analyzer_offset` on a field with term vectors | ignored | applied |

## Vectors, saved searches and suggesters

## How a search runs

The executor finds the filter's matches, and reads the one-bit code of each. A code gives an estimate of the similarity and its error. The search then scores the stored vectors in the order of
their estimates, until no estimate is within 2.1 standard deviations of the worst score that it keeps. For `min_score` and `max_distance` it is 6, at which the normal distribution predicts one miss in a billion. The code is in `wulan.engine.vector`.

**Clusters.** A node that gets `knn` searches of over 12,000 vectors trains up to 4,096 centroids, and lists each vector of its larger segments under 4 of them. With many matches, a search reads only those in the nearest
clusters, in growing rounds. It stops when the later half of its candidates has added at most 4 of the best 40. If that costs more than a scan, as with a filter that excludes the query's neighborhood, it scans the rest.
It also scans if the lengths of the vectors vary by over 40%. So no query needs tuning. `method_parameters.nprobes` sets the fewest clusters that are read, and 4096 selects the scan.

The clusters are derived data on the heap. The thread `vector-clusters` builds them within the background budget, also after a restart, and searches scan a segment until it has them.
A merge or a price update compares no vector with the centroids again. The centroids are trained again once as many vectors have been added as they were trained for.

Each node has its own clusters, so two copies can select slightly different neighbors. A scroll, a point in time, `min_score` and `max_distance` use no clusters, and so the pages of a point in time agree.

A search whose query is only `knn`, with `from + size` of at most `k` and no aggregation, sort or further filter, searches all shards of a node against one threshold. Any other search finds the `k` neighbors of each shard, which costs 2 to 3 times as much.

| resource for a vector of `D` dimensions | bytes |
|---|---|
| segment file and block cache | `4 D + D / 8 + 16`, or `D + D / 8 + 20` with 8-bit components |
| heap for clusters | 44, which count toward `node.max_reserved_memory`. A field gets no clusters if those of the node would take over an eighth of the heap. |
| source | The compressed JSON text, which no search reads. |

| option | meaning |
|---|---|
| `field` | The `percolator` field. |
| `document`, `documents` | One listing, or up to 1,000. A listing that the index would refuse is a 400, and its unmapped fields are ignored. |
| `index`, `id`, `routing` | A stored listing instead, which the credential must be allowed to read. A missing one is a 404. |
| `name` | With several `percolate` queries, the suffix of this one's slot field and the prefix of its highlights. |

Each hit lists the positions of the listings that it matches in `fields._percolator_document_slot`. `highlight` marks those listings, with the position as a prefix if there are several.
The score is the highest that the saved search gives a listing, with the statistics of the request's listings. An alias filter cannot contain `percolate`.

A write indexes what the query requires: up to six sets of terms or numbers, and its numeric, date and geographic bounds. A percolation runs only the saved searches whose requirements a listing meets.
A saved search that has only negations, patterns, fuzzy terms or scripts requires nothing, and so runs for every listing.

Each saved search also records the definitions of the fields that it uses. After one of the changes below, the affected saved searches follow the new definition at once, but each of them runs for every listing.
`POST /alerts/_update_by_query` indexes their requirements again.

| change | affected saved searches |
|---|---|
| a field's `search_analyzer` or `search_quote_analyzer`, or the target of a field alias | those on that field |
| `index.analysis` | those on a text field, or on a keyword with a normalizer |
| any of those, a new field, or `index.query.default_field` | those with a field pattern, without fields, with a named analyzer, or with an unmapped name in a query string or in `exists` |

The compilation of a saved search is repeated for each listing that it is a candidate for, so patterns are expensive: 8,000 `wildcard` searches took 11 s for one percolation on a saturated machine.
The listings of one request count toward the node's memory limits; a heap of 512 MB refused 1,000 listings of 100 words with a 429, and accepted 300.
Both suggesters take `field`, `analyzer` (the field's search analyzer), `size` (5) and `shard_size` (`size`, and at least 5).
A frequency below 1 is a share of the shard's documents.

| option of `term` and of a `direct_generator` | default | meaning |
|---|---|---|
| `suggest_mode` | `missing` | `missing` corrects only a word that the field lacks, `popular` suggests only more frequent terms, and `always` suggests any. |
| `max_edits` | 2 | The most edits, 1 or 2. A transposition is one. |
| `prefix_length` | 1 | The leading characters that are not corrected. Two edits always keep the first. |
| `min_word_length` | 4 | A shorter word is not corrected. |
| `max_term_freq` | 0.01 | A more frequent word is not corrected. |
| `min_doc_freq` | 0 | A correction is more frequent than this. |
| `string_distance`, `accuracy` | `internal`, 0.5 | The score of a correction, and its minimum. The other distances are `damerau_levenshtein`, `levenshtein`, `jaro_winkler` and `ngram`. |
| `sort`, `max_inspections` | `score`, 5 | The order, `score` or `frequency`, of the `max_inspections` times `shard_size` nearest terms. |

The `phrase` suggester ranks whole texts by how often the field has their words and shingles, so give it a field with a `shingle` filter.

| option of `phrase` | default | meaning |
|---|---|---|
| `direct_generator` | one on `field` | Each finds `size` corrections of a word in its `field`. The analyzers `pre_filter` and `post_filter` transform the word and each correction. |
| `max_errors` | 0.5 | The most corrected words; below 1, their share. |
| `confidence` | 1 | A correction scores more than this many times the text itself. |
| `real_word_error_likelihood` | 0.95 | The probability that a word is meant as it is written. |
| `gram_size`, `separator` | the `max_shingle_size` of the analyzer's configured filter, or 1; a space | The longest shingles that are looked up, up to 3 words. |
| `smoothing` | `stupid_backoff` | `stupid_backoff` (`discount`), `laplace` (`alpha`) or `linear_interpolation` (`unigram_lambda`, `bigram_lambda`, `trigram_lambda`). |
| `force_unigrams`, `token_limit` | true, 10 | Whether the text's shingles are skipped; a text with `token_limit` words is not corrected. |
| `highlight` | | `pre_tag` and `post_tag` enclose the corrected words. |
| `collate` | | Drops a correction for which `query` has no match in the shard, or with `prune` marks it by `collate_match`. |

| case | OpenSearch 3.5 | Wulan Search |
|---|---|---|
| deleted documents | count until a merge | never count |
| a phrase's score in a shard with one segment | is smoothed with the number of distinct terms | with the number of documents, as in a shard with several segments |
| `trigram_lambda` | adds nothing for a trigram that the field has | weights it |
| the smoothing model `linear_interpolation` | is named `linear` | has both names |
| an empty `suggest` without a query | returns no hits | returns all |
| a `collate` query that names a param that is not given | inserts nothing | 400 |

## Overload

The *delay* of a request is the longest time that a data node reports for it in a queue, summed over the rounds of a search, plus the time by which the coordinating node's event loop
runs late. Time on the network, or for executing, an fsync or a refresh, is not delay. Until an upgrade from 0.3.0 is finalized, data nodes report only their rejections.

| state of a flow | begins when | effect |
|---|---|---|
| normal | no request has reached the limit for 1 s | Requests start at once, up to 512 items or 64 searches. That window doubles with each round trip in which requests wait for it and are not delayed. |
| limited | most requests that complete within 50 ms were delayed by over 40 ms | The node runs only as many as keep the delay near 40 ms. The others wait on the node, where they delay no other flow. While their number grows and the oldest has waited 100 ms, the newest starts first. |
| overloaded | requests complete, yet the backlog has kept growing for 500 ms, exceeds the tolerated count, and its oldest request has waited 100 ms | A request waits 100 ms at most. The excess gets a 429; a search or a write gets it before it is parsed. |

- The tolerated count is 64 running and waiting requests. For searches it is 256 divided by the number of nodes, from 4 to 64.
- A backlog that does not grow is not overload. So neither the backlog of a pause nor a fixed pool of clients that wait for their
  responses is refused, and a pool of up to 64 writers is not even while it starts. The growth of writes and gets is also ignored for 5 s after a node goes offline or returns.
- Without overload, a write or a get waits for half of its timeout at most, and a search for 5 s or its `timeout`.
- For writes, `cluster.write.max_queue_delay` replaces the 100 ms, and two fifths of it the 40 ms. `-1` turns the limit off.
- The limits of all nodes together do not grow with the number of nodes, and a limit can be below one request. But each node has to see
  an overload by itself, so a cluster of hundreds of nodes needs seconds for that.

On a large cluster, a node runs too few requests of most indices to limit each. So every request also passes the *pool* of its kind, which is one more flow for all indices, with
160 ms in place of the 40 ms and no initial window. The pool gets no limit while one index has most of its requests, because that index's own limit then ends the delay.
The pools of all nodes together always run 192 requests. Beyond that, an overload of several indices at once delays and refuses the requests of every index, with a 429 that names "all indices".

Data nodes also bound their own queues, for searches and for writes.
A request that is larger than half of a budget counts as half. For the last two budgets, the index is the one in the path, or a bulk's first.

## Benchmark tool

A listing of `large` has a member `details` with 2 KB of indexed text, and unindexed prose, photo metadata and
Base64. It compresses to about half. Gets return it, and the generator verifies its checksum.

Queries are built as in `unique`, but do not depend on `--seed`, so a second run on one load does not repeat
those of the first. A quarter of the keyword searches are reported as `fresh_keywords`. Their score is
multiplied by a decay with a half-life of 7 days:

    {"function_score": {"query": KEYWORD_SEARCH,
      "exp": {"bumped_at": {"origin": "NOW", "offset": "TIME_SINCE_2025", "scale": "7d"}}}}

Loaded listings were bumped in the 90 days before 2025-01-01, and the bumps of a run use the wall clock. The
`offset` spans the time between the two, so loaded listings are 0 to 90 days old to the decay on any date,
and a listing that a run bumped has the factor 1.

| operation | share | request |
|---|---|---|
| `autocomplete` | 15% of searches | `match_bool_prefix` on the title: up to one word, and at least two characters of the next |
| `fuzzy` | 4% | `match` on the title with `"fuzziness": "AUTO"`: one or two words, the last with a typing error |
| `collapse` | 5% | keywords by score or a category by date, with one hit for each seller |
| `rescore` | 4% | keywords, whose best 500 hits of each shard are rescored by a phrase or by the freshness decay |
| `deep_page` | 2% | a category by date, with `from` log-uniform between 200 and 9,980 |
| feed | the writes of a third of the listings | the whole document or its delete, with `version_type=external` |
| import | 5% of operations | a burst of new listings with external versions. With `--constant-size` it overwrites listings |
| expiry | 5% of operations | a burst of sales and deletes in one range of IDs |

The other 70% of searches are those of `production`. A burst starts every 5 s, as an import or an expiry in turn, and sends half a second's worth of `--rate`
within 0.5 s, in bulk requests of up to 500 writes. Its writes count in the write latency, and `--mix` divides the other 90% of the operations.
A mix without updates has no bursts.

A listing has about 550 bytes of JSON: title, description, category, condition, city, province,
location, seller, price, status, bump time, ID and revision. Frequencies are Zipf-distributed, with
exponent 1 for indices, words (30,000) and cities, 0.9 for queries (100,000 of each kind), 0.8 for
listings and categories, and 0.6 for sellers.

| operation | share of its group | request |
|---|---|---|
| price, bump, text edit, sold | 92% of writes edit a listing; the kind is drawn 38 : 32 : 15 : 10 | `_update` with a partial document |
| delete | and 5 in the same draw | `DELETE _doc` |
| create | 8% new IDs, and the next write of a sold or deleted listing | `PUT _doc` |
| keywords | 40% of searches | `multi_match` with filters, by score; `--fresh-percent` of them inside a `function_score` |
| browse by date, by price | 20%, 10% | category and optional filters |
| facets | 10% | three `terms` aggregations and one `range` |
| geo radius | 10% | 5 to 25 km, by date or distance |
| later page, seller page | 5%, 5% | `from` 20 to 80; one seller |

Every search covers a whole index, filters on `status`, and fetches 20 full sources.

Arrivals are a Poisson process that does not wait for responses, and **latency counts from the
scheduled send time**. Connections are kept alive and carry one request at a time; each thread opens up to 2,048, or 24 to each node if that is more. Percentiles cover
successful operations; the others count as `rejected` (429), `errors` or `partial_searches`. Nothing
that was sent is retried. A node that refuses a connection is skipped for one second.

| result | meaning |
|---|---|
| `goodput` | Successful operations per second |
| `longest_write_wait_ms` | The slowest write, whatever its outcome |
| `searchable`, `sale_gone` | From the acknowledgement of a sampled write, or sale, until a search of its shard shows it. Polls are 10 ms apart for 100 ms and then 40% of the elapsed time, so the figure is an upper bound. A poll reaches one copy. Probes add 2% to the rate (10 to 200 searches/s) and stop at twice the bound |
| `cpu_s_per_1000_ops` | User and system time of the manifest's processes in the measured interval |
| `generator_lag` | Scheduled time until the actual send. It is part of every latency; above 10 ms at p99 the report warns |

| when | check |
|---|---|
| each get | The revision is the last one acknowledged before the get, or a later one that was sent, with exactly its content |
| each search | `_shards` accounts for every shard. Hits match the filters, are distinct and in order, and are revisions that were written, with exactly their content. The page length and facet sums agree with the total |
| each search | No hit was replaced more than the visibility bound earlier (`stale_hits`) |
| each search and probe | If the indices report the default `refresh_interval` as `0s`, as Wulan Search does: no hit was replaced, and no probe misses a write, that was acknowledged before the search started (`stale_hits`) |
| after the run | `_mget` of every written listing and of about 50,000 others. An older revision counts as `lost_writes` |
| after the run | After a refresh, 23 queries (26 with a freshness decay, 41 for `site`) on each of up to 8 indices are compared with a scan of the model: totals, sort values and facet counts |

Scores are checked for order. A score with a freshness decay must also be positive, and at most the hit's
decay factor times the highest possible BM25 score, which detects a server that ignores the decay.
A collapsed page must have distinct sellers. Each shard expands a fuzzy word to its 50 most similar terms, so the total may omit listings that match only a less similar word of the vocabulary.

A write that timed out or returned 5xx may or may not be applied:
both revisions are accepted, and that listing is not written again. A listing has one write in flight at
most; a second one goes to the next listing. The final checks retry for two minutes while a cluster
recovers.

### Highest rate

A step is `within_bounds` if every operation succeeds, search, write and get p99 are at most 100 ms,
`searchable` p99 is within the visibility bound, and no hit is stale or wrong. `--find-max` tests
the highest rate that has passed, times a factor between 1.05 and `--max-step-factor` (2) that shrinks after a failure and grows
after two passes, until `--max-steps` is reached or `--search-time` has passed since the warm-up. A failed rate is not an upper bound,
so a noisy step does not limit the result. Each step has 2 s of
warm-up, ends early with a backlog of 2 s, and is drained and refreshed before the next. The result is
`max_rate`, with that step's figures. Steps are short, so confirm it with a longer `--rate` run.

| member | default | meaning |
|---|---|---|
| `rate` | `--rate` | Operations per second of all generators together. 0 pauses the run. The rate of the probes still follows `--rate` |
| `excluded_nodes` | none | Hosts or addresses that get no new request, as behind a load balancer |
| `stop` | `false` | Ends the run before its `--duration`, and starts the final checks |

Invalid content gets a warning, and the previous content stays in effect. `--interval-log` appends each second's counts, histograms and first error messages to a file, as JSON lines.
`windows` merges such files, also while the run lasts. An operation counts in the window of its scheduled time, and `late_requests` are those with a generator lag of over 10 ms.

`wulan bench alerts` loads generated saved searches, each with two to four filters on keywords, a category, a city or a radius, and a price.
It percolates new listings in an open loop, pages through all matches, and writes four saved searches again beside each listing. It then compares the
answers of the first listings with every saved search. `--help` lists the options.

The first run loads 10 shards of 170,000 listings for each name and updates as many, which takes about 1.3 GB of disk
each. The builds then alternate in one thread, 20 searches at a time, while every shard receives one update for 20
searches. Queries do not repeat. The command fails if two builds differ in a count, or in the hits, scores or sort values of a page.

| option | meaning |
|---|---|
| `--kinds` | `mix` is the buyers' searches and one with a freshness decay; `site` adds the five kinds of that profile; `other` is 18 more. Single names work too. The columns `mix` and `site` weight the kinds that ran by their shares |
| `--count-limit NAME=N` | that build's `track_total_hits`. A node with a tenth of an index's shards is asked for 1,200 |
| `--later-updates N` | the updates of each shard after the shared index is built, which give it deletions and small segments; 24,000 by default |
| `--repeat-queries` | uses the queries of the profile `production`, which repeat and mostly have no price filter |
| `--fetch` | includes the fetch of 20 hits |
| `--force-merge` | starts with one segment file in each shard, in the order that each build selects |
| `--shards`, `--listings`, `--updates` | the size of the group; each size needs its own `--data` |

A run of other kinds than the mix changes the order of the segments, as that traffic would on a node. Times fall
until the JIT has compiled all builds, so compare the last runs. Two copies of one build differ by up to 4%.

## Observability and settings

| panel | shows |
|---|---|
| Header | Health, the elected master, the term and the state version, as the serving node knows them, and a warning for each condition under Health that no panel shows. A node that does not respond makes it at least yellow. Once the serving node has not responded for 3 s, the health is `unknown`, and the page is grey and gives the age of its data |
| Nodes | Each node's applied state version. Yellow is behind, red is offline, and violet gave no response within 1 s. Selecting a node highlights its copies |
| Latency | The median and p99 of the requests that the serving node answered, every 2 s, interpolated from the histogram of `/_metrics`. A status from 400 up, except 404 and 409, counts as a failure, also that of a bulk item. Partial searches are counted too |
| Recoveries | The first 100 copies being built. The time left extrapolates the mean rate of the file copy, or of a catch-up once the page has seen two of its 1 MB batches |
| Unassigned copies | The master's explanation for three shards, primaries first. Click another in the map to explain it |
| Shards | A row for each index and a column for each shard, with the primary on top. A closed index is grey, and the copies of a node that does not respond are violet. The filter takes parts of names and aliases, patterns with `*`, and lists. The arrow keys choose a shard, and Enter explains it. 24,000 copies take 840 pixels of height |

While a page is open, the serving node sends one small request to each node, at most once a second
however many pages are open. It builds the shard map off the event loop, and only for a new state
version. `/_ui/status` and `/_ui/shards` serve the page and are not a stable API.
A bulk of 1 KB documents counts about five times its size, so a 100 MB bulk needs a heap of more than
1 GB. One large document or search body counts 128 bytes for each word, number, comma and bracket.

The first 32 KB of a response or of a shard's updates are never refused. `pretty` omits the indentation
when it does not fit in `http.max_response_memory`.

When a client disconnects, its health wait and the unstarted searches of its `_msearch` end. Writes,
`_reindex` and the writes by query run to completion, as in OpenSearch.

## Installation, operations and security

A value in the file is taken as it was typed, so `zone: no` is the zone `no`. In the file and in variables, `${NAME}` is
an environment variable, `${NAME:-DEFAULT}` gives it a default, and a path can start with `~/`. An unset variable, an
empty value, or a reference in another form, such as `$NAME`, stops the node with an error.
Only the zone can be empty, unless that would override a zone in the file.
Give the heap at most half of the memory. Of the rest, 60% holds verified index blocks (`--block-cache-size`; set it
if several nodes share a machine, as `wulan cluster start` does), and the page cache holds sources; see Memory. Set `-Xms` to
the same size as `-Xmx`. The default collector is G1 with a pause goal of 30 ms. The concurrent collector ZGC pauses for under 1 ms, which lowers the p99 of searches that need many nodes,
but takes 3 to 15% more CPU time and so lowers the highest rate.
Its object references are twice as large, so leave it more heap.

    -XX:+AlwaysPreTouch -XX:+UseZGC

A new process needs about half a minute of CPU time to compile, and serves a fraction of its load until then. So a data node first
serves 3,000 generated requests, for at most 30 s (`--warm-up`), on three temporary nodes in its own process. They use Unix domain sockets in `java.io.tmpdir`, and write under 100 MB to `warm-up/` of its data directory. It skips
that if it is the only master, or has under 256 MB of shards and no master on another host. After a restart of all nodes, raise the traffic
gradually. Availability has the figures.

A new process answers `/_ready` with a 503 `catching_up` until the next node can be stopped, and logs the reason every 10 s.
Later recoveries do not change its readiness.

| the node waits | until |
|---|---|
| for the replay of its log | it has ended |
| for its copies of shards that lack one | they are in sync. On an empty disk, that includes the rebuild of the copies that it has lost, on whichever node. |
| as a master | it can vote |
| for the promotion of a shard's primary, or for an election | 10 s have passed |

It does not wait for a shard that needs an offline node or an operator, or for copies that only move to it.
So data nodes can start one at a time. Masters cannot: they need each other, and after a restart of all nodes
their witnesses among the data nodes. Start all nodes of a stopped cluster without waiting for any.
The Kubernetes manifests do that.
Use `/_ready` only as the readiness probe, because a liveness probe would end a long catch-up.
SIGTERM stops a node without a failed request. While the node has a shard's only serving copy and another copy is catching up, it first stays
ready and serves, for at most `--shutdown-catch-up-timeout` (60 s). So does a master whose vote the quorum needs until a restarted master can vote.
The steps below follow, and each after the first waits for at most 10 s.

1. `/_ready` fails, and every response has `Connection: close`. If `/_ready` was requested in the last minute, the node
   keeps accepting connections for `--shutdown-grace` (7 s). Set that above the time that your load balancer needs to notice.
2. The port closes. Open connections are served until no request has arrived for 1 s, and are then closed.
3. The node hands over its primaries, its jobs and its mastership. It then waits for the remaining requests: it refreshes
   the shards of writes with `refresh=wait_for`, and after 8 s answers a client that still waits for a job, a snapshot or a restore with a 408.
4. It surrenders its state lease, so that no write, refresh or metadata change waits for it, and records its
   clean shutdown.

A master that is needed for the quorum, as in a stop of the whole cluster, exits after the other stopping nodes.
It waits for them for at most 42 s more than its own `--shutdown-grace`. So a service manager must allow 86 s, twice that option and the catch-up timeout.
The systemd unit's `TimeoutStopSec` is 180 s; give Kubernetes the same `terminationGracePeriodSeconds`.
After a restart, health is yellow until the node has replayed its logs (`replaying_nodes` names it). It is also yellow until a restarted master
can vote (`missing_voters`).

Nodes then speak TLS 1.3 to each other and accept only certificates of this CA, so do not use the CA
for anything else. Clients use HTTPS and trust `ca.pem`. Run the command again to renew the node
certificate (valid for 825 days) or change its hosts, and copy the files over the old ones with `cp -r certs/node/. /etc/wulan/security`. A node adopts them for new connections within 5 s, once the
key, the certificate and the CA match; until then it keeps the earlier ones and logs why. A metric gives the expiry, and a node does not start after it. To replace
the admin secret, delete `admin.sha256` first.

On Linux for x86-64, connections between nodes use the BoringSSL that is part of the distribution, which needs less CPU time. Elsewhere,
and for clients, TLS is the JDK's. The CPU cost of TLS is in Scale.
A request is authorized when it executes, under the state lease. Once the deletion of a
credential is acknowledged, that credential starts nothing, whenever its request began, and its jobs are cancelled and write nothing more. A live reindex that has already moved its alias ends normally.
A write is checked again each time before it is sent to a primary, and a job after it has searched its sources. So a write that waits for its shard gets a 401, or a 503
`unknown_write_outcome_exception` if an earlier attempt can have been executed. A write that was already sent to its primary keeps its result, but returns no source.
A request that would get a 401 or 403 between two leases waits for the next one, and is checked again. A node that has had no lease for 5 s answers 503 instead. Only its health, metrics and status page accept the credentials that it last knew.
The built-in `admin` needs no lease. The audit log records changes and refusals.

The body of a request without a credential is discarded as it arrives. If one credential holds all of `http.max_request_memory`,
the others can still use an eighth more.

A request is checked by the names that it uses. A wildcard must lie within a granted pattern:
`listings-*` allows `listings-jakarta*`, and refuses `*`. A request that names no index needs the
role on `*`, except that any credential can read `/`, `/_nodes`, the list of `/_cat` and its own tasks, and that `/_alias/NAME` needs the role only on `NAME`.
With `write`, `PUT /INDEX` of an existing index gets the usual 400, which feed connectors expect, instead of a 403. Adding or removing an alias needs `admin` on the alias and on
its index. A live reindex needs `admin` on the alias and both indices, and cancelling or rethrottling it needs `admin` on its destination.
The other aliases of the source move without a role on them, because they name the same documents afterwards.

A role on a **filtered alias**, without the same role on its index, limits a credential to the alias's documents. It can
search, count, scroll and read the mapping. Its scores use only the statistics of those documents, once the cluster has format version 4, so
they differ from those of a client with a role on the index. Each such search evaluates the filter on the whole shard. Every other request whose
response could depend on an excluded document gets a 403, also on a point in time whose alias has been removed:

## Snapshots

The registration checks that all nodes see the same storage, and that the storage honours conditional writes and deletions. It then creates the repository's root, unless there is one. For a
`readonly` repository, it only checks that all nodes read the same list of snapshots. Then take a
`GET` on the policy shows `next_start_time` and `last_failure`. After each successful snapshot, those of the policy's
own snapshots that exceed `max_count` or `max_age` expire. Only successful snapshots count, so failures never replace the last good one.
A snapshot without any index, as after an accidental deletion, expires no snapshot that has one. If only some of the policy's
indices are deleted, their snapshots expire as usual.

An expired snapshot stays listed and restorable for a **grace period**, and its `metadata.sm_deletion_time` shows the earliest end of that. The policy deletes it after two more scheduled times have
passed and it has started two more snapshots. So a repository holds `max_count` + 2 snapshots of a policy. Raising the policy's limits meanwhile keeps the snapshot.

An age is measured up to the start of the previous snapshot, so that one wrong reading of the clock expires nothing.

### A contested repository

A cluster that starts from copied data directories inherits the policies, and would expire the original's snapshots. So each retention replaces a token in the repository, which the master
reads every 20 s. A cluster that finds a token or a new scheduled snapshot of another marks the repository as **contested**. Snapshots and restores then continue, but nothing expires in either cluster.
The master logs a warning, and each policy shows `repository_contested` and a `last_failure`. A repository also becomes contested after `force-master`, after it was
put back from a copy, and if its retention record is corrupt. A move of the cluster does not contest it.
The protection requires that the original reaches the repository within the grace period. So give a copy another `--repository-path`, or credentials that only read, if it runs while the original is down.
A snapshot that ran during the copy is ended by the cluster that is first, and the other reports a failure.
Check that `shards.failed` is 0. A restored shard counts as failed if its only node fails before the response. That comes when the primaries serve, and the replicas are then copied from them.
Each shard is placed by its size, below the high disk watermark. If no node has the space, the shard waits for it,
and `_cluster/allocation/explain` says so. `_cat/recovery` lists the shards that are not yet restored.
Without a renaming, the index must be absent or closed. The restored index lacks
the writes that followed the snapshot, so send your feed's events again from a time before the snapshot's `start_time`. Those
that it already has get a 409 if they carry external versions.

To recover a lost cluster, start an empty one, register the same repository, and restore with `"include_global_state": true`.
That also restores the templates, the search pipelines and the persistent cluster settings, and is refused if a template overlaps another one of the
same priority that the snapshot lacks. The cluster keeps its own name and allocation exclusions, so a drained node stays empty.
Credentials, repositories and policies are not in a
snapshot, so create them again.

A snapshot has the format version of the cluster that took it. A cluster with an earlier version refuses to restore it with a 400
until its upgrade is finalized, because a node that is rolled back could not serve the index.
A cluster of release 0.2.0 can share the repository: it takes and restores its own snapshots, and lists and deletes all.
It refuses to restore an index of a later version with the reason "was deleted while the snapshot ran", although the snapshot is intact.

A restore verifies every byte. If a blob is damaged or missing, its shard gets no primary, the index is red, and
`_cluster/allocation/explain` names the blob. Delete the index, and restore another snapshot.

After `force-master`, a restore whose end was lost resumes. A node that already has the files of its shard keeps them, with all later writes.

### Onto a closed index

A restore keeps a closed index until every shard of its replacement is restored and verified, so the disks need room for both.
If they lack it, delete the closed index first. The shards go to a closed, hidden index `.restore-ID`, which takes the closed
index's name and opens when all shards of the restore have ended, and no snapshot without `partial` reads the closed index.
The health of the closed index includes those shards.

| event | result |
|---|---|
| The restore succeeds. | The index has the snapshot's documents, mapping, settings and aliases. It also keeps its own aliases, unless the restore gives their names to other indices. |
| A shard fails. | The closed index is unchanged, and `.restore-ID` stays red. Opening or deleting the closed index, or restoring another snapshot onto it, deletes `.restore-ID`. |
| You change aliases meanwhile. | Those changes stay. The index does not get an alias that you removed from it or added to another index. |
| You make the closed index `read_only` meanwhile. | Its restore fails at the end, as if a shard had failed. |
| The only node of a restored shard fails. | No closed index of the restore is replaced until that node returns, or you delete the `.restore-ID` that has the shard. The response counts all their shards as failed, and says that the restore continues. The snapshot cannot be deleted meanwhile. |
| You accept the loss of a shard of `.restore-ID`. | That shard counts as failed. |
| You set `partial`, and the snapshot lacks a shard. | The closed index is replaced all the same. That shard is empty, and the response counts it as failed. |
| You open the closed index meanwhile. | The request gets a 503. |
| You delete `.restore-ID`. | The restore of that index is aborted, and the closed index is unchanged. |
| You delete the closed index. | The restore of that index is aborted too. |
| You run `force-master` on a disk from the time of the restore. | The lost changes can have completed or aborted it. If a shard that it resumes has later writes, the restored index replaces the closed one and keeps those writes. Otherwise, or if a shard fails, both stay closed, and the restored one is named `restored-ID`. The one that the lost changes deleted can have empty shards, so open and compare both before you delete one. Do not delete `.restore-ID`; if one of its shards is lost, use `accept-data-loss`. Deleting the closed index keeps the restored one. |

### From a copy of a repository

A copy of a repository can be registered under any name, or be put back in the original's location. Every snapshot that it lists can be
restored, also one that was deleted from the original. Register it with `readonly`, so that no policy's retention applies to it.

When you copy a directory over an earlier or later state of itself, delete the target's `root` and `retention-ID` directories first, or use `rsync --delete`.
Otherwise `root` has two files `current-TAG`, and every request fails until you delete the one that the source lacks.
An `indices` that has only commas is a 400. In a restore and a deletion, an exclusion such as `-old` that names nothing is a 404.
A policy ignores it.

The master records a snapshot in the cluster state, and each primary then commits its store and uploads it. A node moves two
shards at a time, within its background budget. The state gets one small change for each finished shard. If a node dies, the new
primaries upload its unfinished shards, and a new master continues where the last one stopped. A shard fails after five failed
attempts, or after three minutes without a primary.

While a repository is unavailable, a transfer repeats its current blob, and the master its commit, for up to ten minutes. Only then
do the five attempts count. Errors that do not pass by themselves, such as a full disk or denied access, count at once.
A failed upload deletes the blobs that it has written, and the failures of a node that has been offline since do not count.

A repository without a root, such as an unmounted one, counts as unavailable. So mount the directory before you first register it. A registration with `verify=false` succeeds while the
storage is unreachable, but then creates no root, so repeat it for a new repository. If you empty or replace a directory on purpose, register it again with `verify=false`;
without that option, the registration fails like every other request, also under another name or through a symbolic link.

A full directory can still take a deletion, because the file `root/reserve` holds the space for it. If the root refuses a deletion, as on a
read-only mount, the request fails and the snapshot stays restorable.

A repository that does not respond, such as a hung mount, delays no other, except that the registration of a new directory takes 5 s longer. A request for it fails after 30 s without progress. If that
is the deletion of a running snapshot, the snapshot is aborted all the same, so its indices can be deleted and the repository can be
unregistered. To leave a restore, delete its index.

A shard's snapshot has its segment files, which hold the index and the heads, and its live large values. A
value is identified by its digest, so a snapshot reuses the values of the previous one even if another copy uploaded them. It
uploads the segments that have changed, the changed values, and at most 0.4 times as many bytes of values from mostly unused
packs, so that deleting old snapshots frees those. It reads and verifies every byte that it reuses, and uploads the content of a
damaged blob again, with a warning in the log. So each snapshot reads about its whole size from the repository, and its progress
counts those bytes. An upload takes 160 bytes of heap for each large value, and works in batches that keep
a node's uploads within a tenth of the heap. The uploads to a stalled repository keep their batches in addition.

Every record has a format version and a CRC32C, and no name is used twice. A snapshot registers in the root first, and commits
only if it is still registered. A blob is deleted only after the root has dropped every snapshot that can refer to it. So several
clusters can write to one repository. A snapshot with a damaged manifest keeps the earlier blobs of that shard until it is deleted, and the log names it.
Files with other names, and other repositories below its path, are never deleted. A snapshot of a cluster that no longer exists stays `IN_PROGRESS`, and keeps the blobs of
snapshots that are deleted after its start. Another cluster marks it as `FAILED` once two snapshots have started more than seven days
after it, and you can delete it earlier.

## Before an upgrade is finalized

| until finalization | see |
|---|---|
| After a node fails, the writes of its shards wait 6 to 9 s. A node that is cut off together with the original of a copied data directory can answer stale searches. | State lease |
| A broken link between a primary and its replica stops their writes for about 3 s, and removes that replica from the in-sync set. | Broken and lossy links |
| A write that is on its way to its primary can execute in an alias's former index after the move was acknowledged. | Alias changes |
| Each write through an upgraded node takes an extra round trip, and can get an unknown outcome if its primary fails just after a recovery. | Replication |
| Health shows no lost document, and only a master itself knows that it cannot vote. | Health |
| While an upgraded node is the elected master, no snapshot policy expires a snapshot, so the repositories grow. | Snapshots |
| After a start with an empty `wal` directory, sole copies stay red if the original segments are copied into it, or if it was not writable. | Failures |
| A reindex can miss a document that changes its routing or is created again while it runs, and can miss a change if its source was replaced since an earlier reindex. A job that starts before the finalization keeps these rules. | Versions in a copy |
| A reindex of a whole index deletes the documents that its source has deleted with an external version, and `dest.deletes` is a 400. To keep them, use `"version_type": "internal"`. | Deletes in a copy |
| A live reindex copies whole sources and slows no writer, so it can fail to catch up. | Catching up |
| The scores of a credential that is confined to a filtered alias disclose the term frequencies of the whole index. | Security |
| A job that starts before the finalization continues after its credential is deleted. Cancel it. | Security |
