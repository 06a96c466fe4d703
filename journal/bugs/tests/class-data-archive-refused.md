# The fault tests' nodes did not load their class data archive

**How it showed.** Each node's log began with `shared class paths mismatch` and `The top archive failed to load`, so every start loaded all classes from the jars.

**Cause.** The nodes had the class path of the test JVM, with the tests' own directories last. The JVM wrote an archive for that path, but refused it at the next start because a directory was not empty.
The nodes now get only the jars. `TestJvmTest` checks where a node's class comes from.

**A wrong guess.** The same log has errors about `jdk.incubator.vector` and native access. They only say that the JDK's base archive was made without those options, and the archive loads in spite of them.
