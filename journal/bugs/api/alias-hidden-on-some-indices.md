# A wildcard matched a part of an alias (TA12)

**Found by** an independent test of the REST API.

**How it showed.** An alias was hidden on one of its two indices, and `list*` counted 1 of its 2 documents.

**Cause.** Nothing compared `is_hidden` between indices, and `IndexSelection` tested each alone.

**Fix.** An alias action that leaves different values is a 400. An alias that has them anyway, from an earlier release, a new index or a restore, is visible on all of its indices.

**Cost.** None.

**Test.** `HiddenAliasTest`.
