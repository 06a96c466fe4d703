# Three files in ordinary forms were misread (B111 to B113)

**Found by** the tester who tried files as people save them. A no-break space after `=>` became part of a stem. An `admin.sha256` with a byte order mark locked out the admin. A malformed S3 credentials file gave a 500 without its name.

**Cause.** `strip` keeps a no-break space, the hash was checked only on a reload, and the SDK reports a malformed file with unchecked exceptions.

**Fix.** A new `stemmer_override` rule with such a space is a 400; ignoring it would change the terms of existing indices. The hash can have the mark or be a line of `sha256sum`, and any other content stops the start with the name of the file. The S3 error names the file and the profile.

**Cost.** None.

**Test.** `FilterLimitsTest.refusesANoBreakSpaceInAnOverrideRuleUnlessItIsStored`, `NodeCredentialsTest.readsTheHashAsEditorsSaveItOrNamesItsFile` and `CredentialsFileTest`.
