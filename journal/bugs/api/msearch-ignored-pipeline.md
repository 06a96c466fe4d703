# `_msearch?search_pipeline=_none` applied the default pipeline (F12)

**Found by** the tester of the search features of 0.4.0.

**Cause.** The parameter was marked as read among the hints that cannot change a result.

**Fix.** It is the default of each body that names no pipeline.

**Cost.** None.

**Test.** `FieldVariantTest.appliesThePipelineOfAMultiSearch`.
