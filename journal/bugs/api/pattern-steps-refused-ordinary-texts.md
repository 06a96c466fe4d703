# The step limit of regular expressions refused ordinary texts, and failed searches of stored ones

**Found by** an independent test of documents. With a pattern of 1,000 alternatives, a text of 5 KB was a 400. If 0.2.0 had stored it, every search
of its shard failed after a replay or an update. So did a stored text that a later `copy_to` sent to a backtracking pattern.

**Cause.** Each probe was charged for the length of the whole pattern, and each alternative has a probe, so the charge was quadratic. A copy checked a text
before indexing it only if its own field was added later; any other failure left the whole document unindexed.

**Fix.**

- A probe is charged for the distance between probes. A text also gets steps in proportion to its length times that of the pattern.
- A stored text of an index from an earlier release gets steps in proportion to its squared length. A flat limit of that size would let a short word
  with an exponential pattern, which 0.2.0 could acknowledge, occupy every copy for as long. Beyond it, only the text's field is incomplete.
- A copy also checks a text if its field or the `copy_to` that leads to it was revised later.
- The primary charges stored texts to a separate budget. They had used up the steps of the new texts beside them, and were refused
  until the upgrade was finalized.

**Cost.** A request with a long pattern and a long text can take 500 million more steps, and a stored text of an earlier index 20 billion more. A copy of such an index
analyzes a text twice if the index defines a pattern and the text's analyzer can fail. After an update of a document with 29 KB under a leading `.*`,
the next search of its shard waited 11 s, and 2 s on 0.2.0, in one run on a loaded machine.

**Tests.** `AnalysisLimitsTest`, `LaterMappingTest.skipsAStoredTextThatALaterCopyTargetRefuses` and `StoredValuesTest`.
