# An exclusion in a grant was ignored

**Found by** an independent test of security.

**How it showed.** A credential with `listings-*,-listings-private` read `listings-private`.

**Cause.** Any text was accepted as a pattern, and one matching pattern sufficed.

**Fix.** A pattern that starts with `-` or `_` is a 400. Applying exclusions would be a feature: a wildcard or an alias in a request can reach the excluded index.
Stored credentials are unchanged, so the changelog tells operators to look for such patterns.

**Cost.** None.

**Test.** `SecurityTest.refusesAnExclusionInAGrantAndAnExistingName`.
