# A required word became optional if one of its synonyms was a stop word (B101)

**Found by** the tester who replayed public bug reports. With the rule `inch, in` before `stop`, "inch nails" with `operator: and` also matched, and deleted, "copper nails".

**Cause.** `TokenGraph.listSections` kept a path whose tokens were all removed, whether the user had typed it or a synonym filter had added it.

**Fix.** A placeholder records whether it was a synonym, and such an empty path is dropped. A rule such as `in => in, inch` emits the typed word as a synonym;
the comparison with the indexed text (`journal/decisions/own-text-alternative.md`) makes that clause optional again. The same search found that
`query_string` made a typed stop word's synonyms required inside a group, which is fixed too.
A property test over random chains found one more trigger: `length` or `stop` after `edge_ngram` removed one n-gram of the typed word, and its placeholder made the whole word optional.
A placeholder beside another form of the same word is now dropped. That test also found a phrase that failed with a 500, because a garbled graph ended in a section without a term.

**Cost.** None. **Test.** `OwnTextTest.findsOnlyTheExpectedTitle` and `neitherLosesNorIgnoresAWordThroughSearchSynonyms`.
