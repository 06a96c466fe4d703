# Analysis components, similarities and hints of real index definitions

## Problem

Two of seven shop applications could not create their index, and Searchkick passed 19 of 436 tests because it names the default
similarity. Each attempt named only one refused item.

## Decisions

| question | choice | reason |
|---|---|---|
| How does a new component stay away from a node of 0.3.0? | It needs analysis version 4, which only an index from after the finalization has. | The version travels with the index, also in a snapshot. A check of the cluster's version would have to be repeated in templates, restores and settings updates. The cost is that an older index cannot add a new search analyzer. |
| Does a field with another similarity use Lucene's scorer? | No. `TermScorer` builds the table of 256 norms for its `k1` and `b`. | Stored impacts are pairs of frequency and norm, so the bounds hold for any parameters. `boolean` is BM25 with `k1` 0 and the boost as its weight. Tiers are still chosen with the default parameters, which affects only speed. |
| Do hints need a gate? | No. | Release 0.3.0 validates only the settings that a request changes. |
| Phonetic codes | A filter of 60 lines on Commons Codec, which has the encoders and was already a dependency | `lucene-analysis-phonetic` 10.6.0 could not be resolved. It wraps the same encoders. `beider_morse` was added when a replay showed that ElasticSuite uses it for every French shop. |

## Check

146 requests were recorded from OpenSearch 3.5, and the differential tests replay them there. Two more differed and were dropped: OpenSearch
reads `_serbian_` as a word, and `plural_english` is its own stemmer, which Lucene lacks. The peer has no plugins, so ICU and phonetic
results were **not** compared with it.

## Found by reading

- The master refuses to change a filter that an index analyzer uses, because copies would diverge. It did not see the filters that a
  `multiplexer` names. Neither did the cache of compiled synonyms, or the size limits.
- The shortcut for ASCII words assumed that `lowercase` maps `I` to `i`, which is false for `"language": "turkish"`. A stage's type now
  depends on such options.
- `greek` was accepted before, but as Snowball's stemmer, which gives other terms than OpenSearch's. Earlier indices keep it.
