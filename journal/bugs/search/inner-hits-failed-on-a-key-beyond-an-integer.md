# The `inner_hits` of a collapse failed on a key beyond another index's range

**Found by** an independent test of the search fixes.

**How it showed.** A collapse with `inner_hits` over an `integer` and a `long` index failed if a group had the key 3000000000.

**Cause.** Each group is searched with a `term` query, which refuses a number beyond the range of the field's type. Release 0.4.0 has the same code.

**Fix.** Over several numeric types, the group's filter is a lenient `match`.

**Cost.** None expected; not measured.

**Test.** `SeveralIndicesTest.expandsAGroupWhoseKeyIsBeyondTheRangeOfAnotherIndex`.
