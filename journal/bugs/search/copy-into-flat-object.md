# A `copy_to` into a key of a `flat_object` was accepted, and indexed nothing (B106)

**Found by** the tester who replayed public bug reports.

**Cause.** `MappingMerger` took the path for a future dynamic field.

**Fix.** A change that creates such a pair is a 400, whichever side is new, also in a new dynamic template. An index that already has one still takes other changes.

**Cost.** None.

**Test.** `FieldVariantTest.refusesACopyIntoAKeyOfAFlatObject`.
