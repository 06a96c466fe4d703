# Highlights failed on an empty prefix or an empty value

**Found by** a code review, with random index definitions and requests.

| request | cause | fix |
|---|---|---|
| An empty `prefix`, as an empty search box sends, with the default highlighter got a 500. Release 0.3.0 lacks the faulty class. | `ShortPrefixQuery` gave the highlighter Lucene's compiled automaton, which is null if it accepts every term. | An empty prefix is a `PrefixQuery`. |
| `fvh` got a 500 if an empty value matched and another value followed. | Lucene's fragment builder assigns the match to the next value, at offset -1. | It gets no empty values. |
| The default highlighter put `<em></em>` before that next value, and failed an assertion of Lucene under `-ea`. | The match is on the separator, before the passage. | Such a match is skipped. |

**Test.** `MappingOptionsTest.highlightsAnEmptyPrefixBesideAnEmptyValue`.
