# One long synonym rule ended the masters in turn

**Found by** independent tests of the control plane and under stress. An index whose synonyms were one rule of 10,000 words, as after a list has lost its
line breaks, blocked the state loop and then exhausted the master's heap. The request was retried on the next master. `_analyze` did the same to any node.

**Cause.** A rule of n equivalent terms has n² pairs. Nothing limited them, and the master built analyzers on its state loop.

**Fix.** `DefinitionLimits` counts pairs, characters and uses without building anything, for a new index or template, a change of analysis and `_analyze`.
Stored analysis is exempt, so mapping changes and restores keep working. A request whose analyzers are not built yet throws `DeferredRequestException`. The
master builds them on a background thread, one request at a time, and then executes the request again.

**Cost.** A request with new analysis takes one more batch of the master. A rule of over 1,732 terms is a 400.

**Tests.** `AnalysisLimitsTest` and `DeferredValidationTest`.
