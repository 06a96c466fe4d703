# A response had a duplicate JSON key (TA10)

**Found by** an independent test of the REST API.

**How it showed.** The inner hits of `collapse` and of a `nested` query had one name, and both were written.

**Cause.** Each of the two checked only its own names.

**Fix.** `ExpandPhase` fails the search with a 400 if a hit has nested inner hits with a name of the collapse.

**Cost.** None.

**Test.** `ResultPageApiTest.refusesOneNameForTheInnerHitsOfACollapseAndANestedQuery`.
