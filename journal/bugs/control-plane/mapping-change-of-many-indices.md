# A mapping change of many indices ended the master

**Found by** a test of the largest metadata requests on real processes. Adding 50,000 fields to 500 indices blocked the state loop for 110 s,
until the master's heap of 768 MB was exhausted. A component with those fields in 999 index templates blocked it for over 150 s.

**Cause.** The master validates each index or template on its state loop, and the size limits applied only afterwards.

**Fix.** `FieldBudget` refuses a request once its mappings have 1,000,000 fields together.

**Cost.** A larger change is a 400, and must be split.

**Left** for `validation-blocked-the-state-loop.md`. Analysis has no such sum. 100,000 synonym rules for 500 indices took 19 s, and for 999 templates 24 s. Neither caused an election or
an eviction, because heartbeats use the control loop, but a failover waits for the state loop.
Adding 50,000 fields to 19 indices is still accepted and took 15 s. In that one run, on a loaded machine, the data node missed its heartbeats and was evicted.

**Test.** `MetadataComponentTest.refusesAMappingChangeOfOverAMillionFieldsInAllIndices`.
