# Scripts and reindexes revealed what `_source` excludes

**Found by** a reading of the manual of 0.4.0.

**Cause.** The whole source is stored. An update script could copy an excluded value to another field, and a reindex to another index.

**Fix.** On such an index, both need the role `admin`. Running them on the filtered source was rejected, because the update or the copy would then lose those values without an error.

**Cost.** A credential with only `write` gets a 403 for them.

**Test.** `ConfinedCredentialTest.revealsExcludedSourceValuesOnlyToAnAdministrator`.
