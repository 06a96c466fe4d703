# Small nodes ran the serial collector

**Problem.** No collector was set. With one processor or under 2 GB the JVM picks the serial one, and `cluster start` gives each node
one processor once the data nodes equal the cores. A review reproduced 10 full pauses of up to 372 ms with 26 MB live. The fault tests
forced the serial collector, so they never ran the one that users get.

**Options.** `-XX:+UseG1GC` is the obvious fix, but the manual tells users to pass `-XX:+UseShenandoahGC` in `WULAN_JAVA_OPTIONS`, and a
JVM refuses to start with two collectors. `-XX:+AlwaysActAsServerClassMachine` changes only the default, so `config/node.options` has that.
The fault tests no longer name a collector.

**Test.** `NodeJvmOptionsTest`; the case with one processor fails without the option.
