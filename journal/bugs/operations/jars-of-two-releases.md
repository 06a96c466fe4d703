# An upgrade in place mixed the jars of two releases

**Found by** an independent test of the operator's tools. After the tarball was extracted over 0.2.0, the node failed with a `NoSuchMethodError` and did not exit.
Extracting 0.2.0 again did not help.

**Cause.** The class path was `lib/*`, and the jars have versions in their names. picocli passes an `Error` on, so `System.exit` was not reached.

**Fix.** The jars are in `lib/` under the release's version, which `lib/VERSION` names. The `lib/*` of earlier releases does not match them. An `Error` exits with status 1.

**Cost.** The jars of earlier releases stay until an operator deletes them.

**Tests.** `bin/test-tarball`, `StartupFailureTest`.
