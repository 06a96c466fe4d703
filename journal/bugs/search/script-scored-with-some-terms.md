# A script got the score of only some query terms (X1)

**Found by** a tester of release 0.4.0: with `doc['likes'].value / _score` over two words, 3 of 10 hits had another score.

**Cause.** `TierRanker` scores a document again in a later step, without the terms that it has finished. That is harmless only if a lower text score cannot give a higher final score. A negative `weight` under `boost_mode: sum` could also make the partial score negative, which is a 400.

**Fix.** The plan ranks by tiers only if its scorer declares `isMonotonic`. A function declares it if no script reads `_score`, and no weight or `max_boost` is negative.

**Cost.** A script has no upper bound, so every match was scored before too. Not measured.

**Test.** `FastPathEquivalenceTest`.
