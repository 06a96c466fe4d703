# A rejected `_mget` waited for each of its documents

**Finder.** A review of the tests' durations.

**Symptom.** While the memory for responses was full, an `_mget` of 25 documents with `realtime=false` took 115 s.

**Cause.** It runs one search for each document, and each was repeated for 5 s before its 429.

**Fix.** The first 429 fails the request, as its own memory budget does.

**Test.** `SearchMemoryTest.rejectedSearchEndsAMultiGetThatIsNotRealtime`.

**Cost.** The client repeats the whole request instead of its rejected items.
