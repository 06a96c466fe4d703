# `lenient` turned a refusal into no hits (F13)

**Found by** the tester of the search features of 0.4.0, with `specs.color:rad~1` on a `flat_object`.

**Cause.** A `query_string` without fields is lenient, and took every 400 for a value of the wrong type. The same hid a text that exceeded a limit of analysis.

**Fix.** Both throw `PatternLimitException`, which leniency does not catch.

**Cost.** None.

**Test.** `FieldVariantTest.refusesALenientQueryThatItCannotAnswer`.
