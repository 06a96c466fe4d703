# A source filter blocked the HTTP loop, or a pool

**Found by** an independent tester; release 0.4.0 has it. A listing of 24 KB had one key with 7,000 dots above an array. A plain get with `_source_excludes=*.phone` then blocked its node's HTTP loop for over 15 s.
And updates with 256 patterns of 1,000 wildcards each blocked the write pool, within the limits of an earlier fix.

**Cause.** The filter copied each dotted prefix of a path and matched it from its start, again for each member and each element below it. A run of wildcards took one search for each.

**Fix.** `PathPatterns` keeps each pattern's progress in the parent's path, and reads only the new key. The elements of an array are not matched again, and a run of wildcards counts as one.
A budget of steps was rejected, because the filter of a mapping must never refuse a stored document. The time is now that of the patterns times the size of the source.
A pattern that nearly matches at every offset of a long key needed [a second fix](nearly-matching-source-pattern.md).

**Cost.** A key needs no string for its path or its prefixes. That was not timed.

**Tests.** `PathPatternsTest` compares 200,000 random cases with the former definition, and counts the characters that a member of a long key reads. Both scripts of the tester pass.
