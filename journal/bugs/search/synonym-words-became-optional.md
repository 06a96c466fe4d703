# Each word of a synonym became optional by itself (UA1, UA2)

**Found by** the tester of the analysis fixes, before a release. With `ac, air conditioner` and a filter that removes `ac`, a `match` of `ac` with `operator: and` found "air fryer",
and a delete by query deleted it. With `flatten_graph` only in the search analyzer, `lotr` no longer found "lord of the rings".

**Cause.** A clause is optional if the index has no term for its part of the text. Where a filter had garbled the graph, each word of the synonym was a clause, and no required one remained.
The second miss came from hiding the placeholders of stop words from every `flatten_graph`, which closes gaps that the index keeps.

**Fix.** A text without an indexed term is no document's own text, so its query of several positions stays unchanged. A removed word spans the further words of a `synonym` filter, as a kept word does.
`flatten_graph` sees the placeholders unless the index analyzer flattens too.

**Cost.** None.

**Test.** Seven rows of `OwnTextTest.findsOnlyTheExpectedTitle`.

A run of the property test over 900 chains then showed that a clause beside a removed word never got the indexed terms, so a trailing stop word that the index keeps missed itself. Every clause now gets them, and one more row tests it.
