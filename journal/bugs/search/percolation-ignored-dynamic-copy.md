# A percolation ignored the `copy_to` of a dynamic template (B104)

**Found by** the tester who replayed public bug reports. A saved search on a catch-all field missed a listing until some document had mapped the copied attribute.

**Cause.** The listing was validated with its dynamic fields, and then indexed without them.

**Fix.** If a new field has `copy_to`, the listing is parsed with a temporary schema, and only the mapped fields are kept.

**Cost.** One schema is built for each such listing; not measured.

**Test.** `PercolatorTest.appliesTheCopyOfADynamicTemplate`.
