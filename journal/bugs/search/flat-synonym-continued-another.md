# With the filter type `synonym`, a plain `match` missed some synonyms

**Found by** an independent tester. With `hp, ponsel, cell phone` in the search analyzer, `hp` missed "ponsel", and found "ponsel phone". Release 0.4.0 did so too.

**Cause.** That filter puts the further words of a synonym at the next positions. If a token spans several positions, a query follows the paths through these tokens, and those continue a short synonym with the rest of a longer one.
The tester's trigger was the extension of the text's last word. A text of three words with a synonym of two has the same paths, also in the middle of a query.

**Fix.** Whenever the tokens have unequal alternatives, the query also reads the filter as a `synonym_graph`, as phrases and `operator: and` already did, and adds the synonyms that the tokens' paths lack as optional clauses.
Omitting the extension was rejected: it fixes only the first trigger, and a prefix would then apply to the last word of a synonym instead of the text's.

**The first fix was worse than the bug.** It replaced the tokens by the graph, and a second tester found that `sepeda gunung tv` then missed "sepeda lipat", because the graph requires all words of a rule.
That tester also showed that a second synonym filter or a delimiter filter garbles the graph, which phrases and `operator: and` had used since an earlier fix of this release.
A text into whose synonyms such a filter inserts positions is now read as in release 0.4.0, and keeps that release's wrong hits.

**The second fix had two faults,** which a third tester found. It ran both whole queries, so a `multi_match` of over 512 clauses became a 400, also in a saved search. And it gave up the graph for a position that was inserted anywhere in the text, or when the index had that graph too.
A fourth tester found that the added synonyms of a stop word became required in a query string, which is fixed, and that a rule with many single words still doubles its clauses, which is a known issue.
Two synonym filters in an index analyzer stay a known issue: the remedy would be to refuse that chain for new indices, and was not tried.

**Cost.** Such a text is analyzed once more, and has a clause for each lost synonym. Each later filter of those kinds takes two more analyses. Not measured.

**Tests.** In `OwnTextTest`: `requiresNoSynonymOfAStopWordInAQueryString`, `countsEachWordOfATextWithAFlatSynonymOnce`, `keepsTheGraphIfALaterFilterChangesAnotherWord`, `findsEachAlternativeOfAFlatSearchSynonym`, `findsATitleWithOneWordOfAFlatSearchSynonym` and `findsTheSynonymsOfTwoFlatFiltersThatShareAWord`.
