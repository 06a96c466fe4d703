# A reverted mapping change lifted the step limit

**Found by** an independent test of an [earlier fix](step-limit-applied-to-earlier-texts.md). On 0.2.0, a text was written while `copy_to` was removed or `ignore_above` was lower.
After the parameter was restored and the cluster upgraded, `fields` or highlighting ran a backtracking pattern on that text without a limit.

**Cause.** The text counted as analyzed by its primary, because the current mapping was compared only with the first.

**Fix.** It is compared with every version that changed the field or one of its sources.

**Cost.** One comparison for each such version, only in an earlier index with patterns.

**Test.** `AnalysisLimitsTest.keepsTheLimitOfTextsThatARevertedMappingChangeExcluded`.
