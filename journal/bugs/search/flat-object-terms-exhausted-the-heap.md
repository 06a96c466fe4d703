# A `terms` query on a long `flat_object` path exhausted the heap (L2, L9, L17)

**Found by** a test of the limits of a node.

**How it showed.** A search of 380 KB ended three nodes (L9). Eight saved searches of 65 KB were acknowledged, and no later start finished their replay (L2). While memory was short, a valid
saved search got a 400 (L17).

**Cause.** Each term repeats the path. `SchemaField.addKey` allocated three bytes for each of its characters, and reserved none. Lucene then sorted the terms with a radix sort that reads a
common prefix of 30 KB byte by byte. `SourceParser.parseLeaf` reported every failure of a value as invalid input.

**Fix.** `addKey` allocates the exact length and reserves it, which covers every query type. Keyed terms reach Lucene as a sorted set. A committed saved search whose compilation does not fit is
indexed as a candidate for every document, so a replay is bounded by `http.max_response_memory` and answers stay right. The validation of a write passes a transient 429 on.

**Wrong guess.** The reservation alone ended the exits, but the replay still took over 60 s on a busy machine.

**Cost.** Such a search is a 429, and such a saved search a 400 if it can never fit.

**Tests.** `SearchMemoryApiTest.countsTheKeyOfAFlatObjectInEachTerm`, `SavedQueryMemoryTest`.
