# A live reindex inherited too little or too much of a dynamic field

**Found by** an independent tester, in the [third version of the rule](live-reindex-inferred-another-type.md). Each swap was a 200, and the answers were wrong for good.

| how it showed | cause | fix |
|---|---|---|
| A `text` field lost or gained its `keyword` subfield. Release 0.4.0 has this too. | `InheritedTypes` compared no multi-fields. | It prefers the candidate with the source's subfields. |
| A `geo_point` or a disabled object became `text`, as in 0.4.0. | Templates for the kind `object` were no candidates, and objects were skipped. | They are candidates. A point, or a value of a field with `ignore_malformed`, that arrives as an object loses its inferred member fields. A second tester found the latter. |
| A corrected date format, or a new template for points, had no effect. This was a regression. | The date candidate took its format from the source's field, and the compared rules lacked the kind `object`. | The candidates have the formats of `dynamic_date_formats`. |

**Still open.** A first copied value that does not fit its own inferred type, such as `[2024, "red"]` in a `text` field, is a 400, and the alias stays. The primary refuses it before the master sees the field.
A fix needs the source's mapping on the destination's primaries, and was not tried.

**Cost.** The master compiles up to ten small mappings for each new field of such a destination. Not measured.

**Tests.** In `LiveReindexTest`: `keepsTheWholeDefinitionOfADynamicField`, `keepsNoDateFormatThatTheCommonRulesCannotGive`, and the expected failure `copiesAMixedArrayIntoADynamicTextField`.
