# A malformed duration or size had the exit status of a crash

**Found by** an independent test of the operator's tools. With `shutdown-grace: 7`, a node exited with status 1, which the systemd unit answers with a restart.

**Cause.** These options are parsed after the command line, so their errors were no usage errors.

**Fix.** The command parses them first, and exits with status 2. Well-formed options that the node refuses keep status 1, as some depend on the clock or on DNS. This has no cost.

**Test.** `CommandErrorTest.printsShortErrorAndWritesNoFile`.
