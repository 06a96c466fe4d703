# A `wrapper` query passed the check of new alias filter options

**Found by** an independent test of the [check of new values](new-values-before-finalization.md). A mixed cluster stored an alias filter with `flags_value` or
`fail_on_unsupported_field` inside a `wrapper` query, and each search of that alias through 0.2.0 was a 400.

**Cause.** The check searched the JSON tree, in which the wrapped query is a Base64 string.

**Fix.** The check also decodes each `wrapper`. The query parser refuses nested wrappers, so one level suffices.

**Cost.** Until the finalization, a wrapped filter is decoded once more when it is stored.

**Test.** `UnfinalizedClusterTest`.
