# A fuzzy term passed the check of a filtered alias

**Found by** an independent test, from reading the code.

**How it showed.** A credential on a filtered alias got a 200 instead of a 403 for the `simple_query_string` `"secret"~2` with the flags `FUZZY|NEAR`.
A fuzzy term selects among the terms of all documents.

**Cause.** `TermDisclosure` took every tilde after a quotation mark for the slop of a phrase. Without the flag `PHRASE`, the mark is part of a term.

**Fix.** Without that flag, by name or by bit, every tilde counts as a fuzzy operator.

**Cost.** Such a query needs a role on the index.

**Test.** `ConfinedCredentialTest.limitsKeyOfFilteredAliasToItsDocuments`.
