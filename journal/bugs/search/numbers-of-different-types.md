# Numbers of different types were collapsed, counted and sorted wrongly (TA6 to TA8)

**Found by** a tester of release 0.4.0, with a field that has different types in two indices.

**Cause.** `collapse` compared boxed keys. `cardinality` hashed a long, but the bits of a double. A missing 32-bit integer sorted as 2^31 - 1, before greater values of another index.

**Fix.** `GroupCounts` normalizes keys, and refuses a number beside a keyword. An integral double has the hash of the long, from format version 5 on, because nodes that disagreed would count it twice. `SortWidening` sets `numeric_type` on a key that is a 32-bit integer in only some indices.

Not fixed: with a `long` in one index and a floating-point type in another, neither type holds all values, so the key is not widened, and a missing long sorts before a double above 2^63.

**Cost.** Beside a floating-point field, the sort values of integers are printed as doubles.

**Test.** `SeveralIndicesTest`.
