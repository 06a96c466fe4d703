# A corrupt layout version kept a node from starting

**Finder.** An independent test of the storage.

**Symptom.** One wrong bit in the first four bytes of `raft/log` or `witness/marks` ended the start with a stack trace. The same bit later in the
file was repaired.

**Cause.** `FrameFile` threw an exception there instead of reporting the file as damaged.

**Fix.** It reports a damaged file without records, as for a corrupt first frame.

**Test.** `RaftDiskTest.voterWithACorruptLayoutVersionIsRepaired`.

**Cost.** None.
