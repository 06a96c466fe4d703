# A missing long sorted before doubles above 2^63 (the rest of TA8)

**Found by** the fix of TA8, for a field that is a `long` in one index and a floating-point type in another.

**Cause.** A missing long has the extreme long as its sort value, and hits were merged by numeric value. A missing `integer` kept its own extreme if all three kinds of type were searched.

**Fix.** That long ranks beyond every finite number, in the merge and in `search_after`. With three kinds of type, only the integers are widened, once the upgrade is finalized.
Converting all values to doubles was rejected, because it reorders longs above 2^53.

**Cost.** A stored value that equals the extreme long counts as missing across indices, as it already does within one.

**Test.** `SeveralIndicesTest.sortsAMissingLongAfterEveryDouble`.
