# A credential on a filtered alias learned excluded values

**Found by** an independent test of security.

**How it showed.** The error of a `field_value_factor` under `min_score` printed the price of an excluded document. Counts of a `regexp` with
`top_terms_1` spelled out an excluded phone number. A point in time listed all keywords once its alias was removed.

**Cause.** Those queries run on the whole shard before the alias's filter applies, and `TermDisclosure` knew only of explanations and empty buckets. It
visited some positions of a query, and `_count` did not call it. A point in time was checked against the current aliases.

**Fix.** `TermDisclosure` visits every record of a parsed search, and also reports every query that selects a limited number of terms, and a `min_score` in a
`function_score`. Filtering the expansions by the alias was not tried: it would need a pass over the postings of every candidate term. The ID of a point in time names
its filtered indices, and such a search needs a role on them.

**Cost.** A confined credential gets a 403 for fuzzy queries without `constant_score`, for phrase prefixes and for `more_like_this`.

**Test.** `ConfinedCredentialTest.limitsKeyOfFilteredAliasToItsDocuments`.
