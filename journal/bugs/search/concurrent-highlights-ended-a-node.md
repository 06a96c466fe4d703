# Concurrent highlights of a large value ended a node

**Found by** an independent tester of 0.5.0.

**How it showed.** Three clients highlighted a value of 15 million slashes with `encoder: html`, and a node with 512 MB exited.

**Cause.** No budget counted the entities, which have up to six characters. Reserving them was not enough: the node still exited, also with the default encoder, because the copies of the text in the JSON parser and the highlighter were not counted either.

**Fix.** `FragmentEncoder` reserves the added characters for all three highlighters. A hit whose source is parsed, for `highlight` or `fields`, reserves 12 times its size, up to just over half of `http.max_response_memory`, so that the largest ones run one at a time.

**Cost.** Not measured. With 512 MB of heap, a second concurrent hit of over 5 MB is a 429, and such a hit has half as much memory for its tokens.

**Tests.** `SearchMemoryApiTest.countsTheEntitiesOfAnHtmlHighlight` and `ParsedSourceMemoryTest`.
