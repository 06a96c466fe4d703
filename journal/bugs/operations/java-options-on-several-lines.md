# Only the first line of the JVM options took effect

**Found by** an independent test of the operator's tools. The manual shows the collector's options on two lines, and the second was ignored without an error.

**Cause.** The scripts split `WULAN_JAVA_OPTIONS` with `read`, which stops at a line break.

**Fix.** They read the whole value.

**Cost.** Options that an installation has on later lines now take effect.

**Test.** `InstallationCommandsTest.startScriptPassesEveryLineOfTheJavaOptions`.
