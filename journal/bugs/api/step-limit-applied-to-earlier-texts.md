# The step limit left a text of 0.2.0 unindexed

**Found by** a review of [the budget for stored texts](pattern-steps-refused-ordinary-texts.md), and an independent test of it. A text that 0.2.0 had indexed could need
more steps than any budget, for example under a cubic pattern. After a replay or an update, searches of its field then failed. A text within the budget delayed
the next search by 11 s instead of 2 s.

**Cause.** A copy counted the steps of every text, and analyzed a text of an earlier index twice, first to see whether it fails.

**Fix.** The primaries of 0.1.0 and 0.2.0 ran every pattern except `keywords_pattern` before they committed a text, which proves that its analysis terminates. A copy of an earlier index
now runs those patterns as they did, without probes and without a limit. The primary keeps that proof valid: it exempts a text only if the stored version had it analyzed for the same
field, which it reads from that version's mapping. A stored text that a later mapping adds to a field must fit the stored budget, or the write is a 400.

Skipping such a text, as a current index does, would need a marker for each value in the operation. Keeping the limit on copies for all later fields would have dropped the texts of dynamic fields silently.

**Cost.** That 400, for a write on which 0.2.0 would have spent seconds or never finished. A field that was added after its index is still analyzed twice.
The search after that update now waited 1.5 s before finalization and 3.2 s after it, against 2.1 s on 0.2.0, in one run on a loaded machine.

**Tests.** `AnalysisLimitsTest.keepsAnEarlierTextThatExceedsTheStoredBudget`, `keepsAnEarlierTextOfALaterFieldThatExceedsTheStoredBudget` and `refusesToAddAStoredTextToAFieldWhoseAnalysisDoesNotComplete`.

**A regression.** An independent test found that the first version also lifted the limit for `fields` and highlighting of an unindexed field, whose texts no primary analyzes, so such a search never ended.
A field below a disabled object had the same fault. Both keep the limit now, which `fetchesWithoutALimitOnlyWhatAPrimaryHasAnalyzed` tests.

**Still open.** 0.2.0 acknowledged a text before its `keywords_pattern` ran, so its log can hold [a word on which the match never ends](unbounded-regular-expressions.md). Only running the match
tells that from a word that takes seconds, and without a limit the shard would not open. A linear-time engine has another syntax and no lookarounds.
`AnalysisLimitsTest.keepsAnEarlierTextWhoseKeywordsPatternExceedsTheStoredBudget` is expected to fail.
