# After one search with a stop word, later searches of the field found nothing (F15)

**Found by** the tester of the search features of 0.4.0. With a synonym filter and `stop` with `remove_trailing: false`, one search for
"kursi dan kayu" made every later query on that thread empty. A delete by query with such a `match` under `must_not` deleted the listing that it excluded.

**Cause.** `RemovedTokenMarker` feeds a removing filter one token at a time, and never reset it. `SuggestStopFilter` reads ahead after a stop word,
took the missing token for the end of the text, and kept that state in the reused stream.

**Fix.** The marker resets the filter before each token, so no wrapped filter can keep state. It reads one token ahead, and tells the filter the real end
of the text only for the last token. Saved searches could have been indexed with the empty query, so the signatures of indices with synonym or graph filters changed.

**Cost.** One captured state for each token of a query in such a chain; not measured. Saved searches of those indices that an earlier release indexed are candidates
for every listing until they are written again.

**Test.** `OwnTextTest.keepsNoStateOfATrailingStopFilterBetweenTexts`.
