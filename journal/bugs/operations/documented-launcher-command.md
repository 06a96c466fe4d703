# The documented launcher command never joined the documented masters

**Found by** an independent test of the operator's tools. The nodes of the `cluster start` example logged `refusing master`, and the launcher kept waiting without output.

**Cause.** The manual starts the masters with `--cluster-name production`, but the next command had no cluster name, and no test read it.

**Fix.** The example passes the name in `--node-options`. This has no cost.

**Test.** `InstallationCommandsTest.launchedNodesHaveTheClusterOptionsOfTheDocumentedMasters` parses both commands, and compares the options of the nodes that the launcher plans with the master's.
