# A short `simple_pattern` ended nodes (F9)

**Found by** the tester of the search features of 0.4.0, with `((a{1000}){1000}){1000}`.

**Cause.** The tokenizer built its automaton without the limits that `Regexps` has for queries.

**Fix.** `DefinitionLimits` compiles the pattern of a new definition through `Regexps`. An existing index opens as before.

**Cost.** A new pattern of over 2,000 states is a 400. **Test.** `FilterLimitsTest.refusesALargeSimplePatternUnlessItIsStored`, and `ArchitectureTest`.
