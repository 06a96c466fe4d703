# An empty repository path allowed the working directory

**Found by** an independent test of security.

**How it showed.** With `--repository-path "$UNSET"`, a snapshot was written to an unrelated directory.

**Cause.** Java reads an empty path as the working directory, and the check for that omitted this option.

**Fix.** The node does not start. The other path options of a node were already checked.

**Cost.** None.

**Test.** `OptionDefaultsTest.refusesEmptyVariablesAndArguments`.
