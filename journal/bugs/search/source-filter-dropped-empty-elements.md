# A source filter dropped the empty elements of an unrelated array (TA4)

**Found by** a tester of release 0.4.0: excluding `photos_raw` changed `photos`.

**Cause.** `maySelectBelow` tested a prefix without the dot, so the array was filtered, which drops empty elements.

**Fix.** The pattern must continue with a dot, or have its wildcard within the path.

**Cost.** None.

**Test.** `SourceFilterTest.keepsTheEmptyElementsOfAnArrayWhoseNameOnlyStartsAPattern`.
