# A listing's dynamic field failed the whole percolation (VA1)

**Found by** the tester of the second fixes. A saved search for `bike` on `attr.*` made the percolation of a listing with an unmapped numeric `attr.year` a 400.

**Cause.** Since 8d1ef1e7, saved searches are compiled for a schema with the listing's dynamic fields, for which they were never validated.

**Fix.** A clause that is invalid on such a field omits that field (`Compilation.compileOnFields`), in matching and in highlighting.
The first fix ran the whole saved search on the mapped fields instead, so it missed `attr.kind: bike` beside `attr.year`, and highlighting still failed.
Making the field `lenient` would be wrong too: its empty clause keeps a stop word required that all other fields drop.

**Cost.** A failing clause is compiled three times (not measured). A saved search that fails for another reason with the listing's fields, such as the clause limit or a script, is a 400 that names it, as a search would be.

**Tests.** In `PercolatorTest`: `acceptsADynamicFieldThatCannotParseTheSavedText`, `searchesADynamicTextFieldBesideADynamicNumericField`, `ignoresADynamicFieldOnlyInTheClausesThatAreInvalidOnIt` and `highlightsTheDynamicFieldsOfEachListing`.
