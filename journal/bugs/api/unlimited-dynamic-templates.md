# Dynamic templates had no limit

**Found by** the work on [lists of patterns](../search/lists-of-patterns-blocked-a-node.md). A document with 900 new fields occupied a write thread for 8 s with 50,000 templates, and for 23 s with 10,000 regular expressions, on an overloaded machine.

**Cause.** Each new field is compared with each template, and only the size of the metadata limited their number.

**Fix.** A client's mapping has at most 1,024 dynamic templates, with 10,000 wildcards in all. The number has a limit of its own, because a template without a wildcard costs a comparison too.
The check applies only when a request changes the templates. A stored mapping over the limits opens and takes new fields, and a stored index template still creates indices that add no definitions of their own.

**Cost.** More templates are a 400. At the limit, the same document took 1 s with wildcards, and 3 to 6 s with regular expressions.

**Tests.** `WildcardLimitsApiTest` and `DynamicTemplateLimitsTest` fail without the fix.
