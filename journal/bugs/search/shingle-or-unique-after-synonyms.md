# With `shingle` or `unique` after indexed synonyms, a phrase missed a text that contains it

**Found by** the fuzzer of an independent tester.

**Cause.** `shingle` gives each term of a synonym a position of its own, so a phrase with a part of that synonym has other distances than the document. `unique` removes a word, with its position, that an earlier synonym has added.
Both depend on text outside the phrase, so no query can know the positions. A fix in the index would need other filters than those that the user has named.

We searched about 230 phrases of 120 texts in 108 chains, and counted the pairs of a phrase and a text that the same chain without synonyms finds:

| chain, with `synonym_graph` in both analyzers | misses of release 0.4.0 | misses after an upgrade |
|---|---|---|
| `shingle` after synonyms of one word | 0 | 0 |
| `shingle` after synonyms of several words | 34 | 34 |
| `unique` after synonyms of one word | 21 | 21 |
| `unique` after synonyms of several words | 40 | 19 |

**Fix.** An index of analysis version 5 refuses the last three chains in an analyzer that indexes positions. The check includes the `default` analyzer and dynamic templates, so that no later document is refused for it.
Earlier indices keep their chains, and health lists them. In these chains, an index of 0.4.0 missed no pair that it had found there; the suspected regressions had [other causes](phrases-at-shared-positions.md).

**Cost.** Such a definition, which OpenSearch accepts, is a 400, also in a template of an earlier release when it creates an index.

**Tests.** `PhraseSupportTest`. Two tests of `OwnTextTest` are expected to fail on analysis version 4. The earlier example for `unique` missed without synonyms too, and was replaced.
