# A swap lifted a block, and a late cancellation reported success

An independent test of jobs found both, without any fault.

**How it showed.** After an acknowledged `PUT /ALIAS/_block/write` during a live reindex, writes through the alias succeeded once it had moved.
`_cancel` of a job that had swapped answered `"cancelled": true`, after which an operator would delete the live index.

**Cause.** The swap looked only for `read_only` on the source. The handler of `_cancel` set the field without reading the result.

**Fix.** The swap sets the source's write and read blocks on the destination, and refuses a closed source. `_cancel` reports what the
state shows after its request. Neither costs anything.

**Test.** `LiveReindexTest.movesAWriteBlockWithTheAliasAndRefusesALateCancellation`.
