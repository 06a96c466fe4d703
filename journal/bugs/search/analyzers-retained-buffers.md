# Analyzers kept the buffers of their longest text (L14)

**Found by** the tester of the limits of 0.4.0. Each `match` of 10 MB on another `keyword` analyzer left 55 MB, and the 18th ended the node.

**Cause.** Lucene keeps an analyzer's components for each thread, and their buffers never shrink.

**Fix.** `ComponentReuse` drops the components when a stream closes after a text or a token of over 8,192 characters. Dropping them at the next use would not help, because there need be none.

**Cost.** The components are created again after each such text; not measured. **Test.** `FilterLimitsTest.retainsNoBufferOfALongText`.
