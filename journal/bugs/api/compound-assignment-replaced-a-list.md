# `+=` replaced a list with a string (S7)

**Found by** an independent test of 0.4.0. `ctx._source.tags += params.tag` stored `"[red, bike]sale"` in every document.

**Cause.** `Conversions.castLike` checked the result's type only if the previous value was primitive.

**Fix.** The result must have the type of any previous value except null. `concat` and the `toString` of the boxes no longer store `null` as text.

**Cost.** Such a script is now a 400, as in OpenSearch.

**Test.** Four cases of `ScriptTest.refusesWithAReason`.
