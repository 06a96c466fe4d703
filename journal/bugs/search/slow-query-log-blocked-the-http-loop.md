# The slow-query log blocked the HTTP loop

**Found by** a search of 12 MB, after which other requests of that node waited for 1 to 3 s. Without the log they waited up to 0.6 s. The machine was overloaded.

**Cause.** The log copied the whole request to mask its values, compiled a regular expression for each name of a field, and serialized the copy. It then kept 1,000 characters. With `include_values`, it serialized the whole request.

**Fix.** `LoggedSearch` writes the text directly, and stops after the logged characters. The first 100 elements of a list decide whether it is replaced by its size.

**Cost.** A list of fields whose first 100 are all unmapped is now logged as its size. Formatting 500,000 clauses or 1.2 million names took 240 to 580 ms of CPU time before, and takes 0.1 to 0.2 ms.
A search that a node derives has no JSON, and with `include_values` is still formatted as a whole.

**Tests.** `LoggedSearchTest` counts the values that are read; it tests the new class, so it was not run before the fix. A separate comparison of 100,000 random searches gave the same log text before and after the fix.
