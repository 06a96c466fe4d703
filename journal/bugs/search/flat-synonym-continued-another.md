# With the filter type `synonym`, a plain `match` missed some synonyms

**Found by** an independent tester. With `hp, ponsel, cell phone` in the search analyzer, `hp` missed "ponsel", and found "ponsel phone". Release 0.4.0 did so too.

**Cause.** That filter puts the further words of a synonym at the next positions. If a token spans several positions, a query follows the paths through these tokens, and those continue a short synonym with the rest of a longer one.
The tester's trigger was the extension of the text's last word. A text of three words with a synonym of two has the same paths, also in the middle of a query.

**Fix.** Whenever the tokens have unequal alternatives, the query reads the filter as a `synonym_graph`, as phrases and `operator: and` already did.
Omitting the extension was rejected: it fixes only the first trigger, and a prefix would then apply to the last word of a synonym instead of the text's.

**Cost.** Such a text is analyzed once more (not measured).

**Test.** `OwnTextTest.findsEachAlternativeOfAFlatSearchSynonym`.
