# A live reindex accepted differences that it did not know (UJ2)

**Found by** an independent test of the fix of TO2. Six other triggers changed what a filtered alias selects: an omitted source of `copy_to` or of a field alias, a new `copy_to` or field alias, `index: false`, and `ignore_malformed` on a narrower type.

**Cause.** The comparison assumed that a field gets its values only from its own path, and called parameters neutral that are so only in some combinations.

**Fix.** Every difference now counts unless a rule shows it harmless. `FieldInputs` follows aliases, multi-fields and `copy_to`, for both `FieldComparison` and `DroppedFields`.
The same review added: earlier revisions of a field, a field mapped after its values were stored, `null_value`, `constant_keyword`, `include_in_parent`, keys of a `flat_object`, fields that a write adds during the job,
the analysis version, a query's own analyzer, `index.query.default_field`, metadata fields, and queries that depend on other documents.

**Cost.** Some harmless swaps are refused, such as one whose field was revised before the first document. Remove the alias, and add it again afterwards.

**Test.** `LiveReindexTest.swapsOnlyIfAFilterSelectsTheSameDocuments`.
