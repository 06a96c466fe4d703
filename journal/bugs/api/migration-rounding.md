# The documented migration rounded large integers

**Found by** an independent test of clients.

**How it showed.** 199 of 200 documents with a 64-bit seller ID differed after the documented `elasticdump` command, and the final comparison of counts passed.

**Cause.** elasticdump parses each source into doubles. Its `--support-big-int` keeps numbers, but then writes a long string of digits as a number.

**Fix.** That conversion applies only to the fields of `--big-int-fields`, and numbers of all other fields pass through as their text. So the command names a field that does not
exist. Integers of 23 digits, `1.0`, `-0.0`, `1e400`, routing and a version above 2^53 were copied between two indices of OpenSearch 3.5; the numbers arrived as they were written.
Whitespace and escapes are still normalized, a key named `__proto__` is dropped, and an object with the key `isLosslessNumber` is rejected. So the last step now
compares every source, version and routing, with a parser that elasticdump does not share.

A second independent test showed that the procedure also lacked a refresh of the source, so that a listing sold just before the dual writes stayed active if
the source had a `refresh_interval`. Step 3 now starts with one.

**Cost.** The comparison reads both indices twice.

**Tests.** `client-tests/test_migration.py` runs the commands as the page has them.
