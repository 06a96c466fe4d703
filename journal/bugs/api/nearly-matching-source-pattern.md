# A `_source` pattern that nearly matches took a minute

**Found by** a test of [the previous fix](source-filter-blocked-a-node.md). An `_mget` with 256 patterns such as `*aaa…ab*`, of 1,000 characters each, took 54 s for a document with two keys of 20,000 `a`. With patterns such as `*a.a.…b`, one key with 10,000 dots and 2,000 members took 41 s.

**Cause.** `PathPatterns` compared the text after a wildcard at each offset of the path, so the time was the product of both lengths. A pattern outside a search also had no limit on its length.

**Fix.** Each pattern is a Knuth-Morris-Pratt automaton, whose state passes from a key to its members. Its table is built on the first mismatch after a partial match, and only for twice the matched length, because each document compiles the filter anew.
A pattern with a wildcard in a request has at most 1,024 characters, as in every other list of patterns.
Going back to `String.indexOf` was rejected, because it only lowers the constant factor.

**Cost.** A longer pattern is a 400. The two requests take 1.2 s and 0.8 s. The table shows the CPU time for a document of 250 bytes in three alternating runs, on an overloaded machine.

| filter | before, µs | after, µs |
|---|---|---|
| three plain names | 1.6, 1.8, 1.7 | 1.6, 1.7, 1.6 |
| `title,seller.*` | 1.7, 1.6, 1.6 | 1.7, 2.1, 1.6 |
| without `*.phone` | 2.9, 2.2, 2.4 | 2.7, 4.0, 2.6 |

**Tests.** `PathPatternsTest.readsEachCharacterOnceForAPatternThatNearlyMatches` and `WildcardLimitsApiTest.limitsTheLengthOfASourcePattern` fail without the fix. The comparison with the former definition now has 600,000 random cases, of which two thirds have long repetitions.
