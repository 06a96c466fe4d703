# An element of a typed array was a `def` (the rest of S10)

**Found by** the fix of the other conditionals of S10. `(c ? ints[0] : 0.5) / 2` divided integers. The expected value follows from Painless's typing rules, not from a run of OpenSearch.

**Cause.** The compiler erased every array type to one class.

**Fix.** An expression carries the element type of an array of primitives through variables, parameters, results, casts and assignments. The array of a `def` stays dynamic.

**Cost.** Not measured.

**Test.** `ScriptTest.promotesAnElementOfATypedArray`.
