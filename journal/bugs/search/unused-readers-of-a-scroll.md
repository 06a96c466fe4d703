# Readers that a scroll never used stayed open for four minutes

Simulator seed 3433 of commit f4b705ee ended with a reader that was still open 180 s after the last fault. A log of each reader's references showed one
`OpenContext` and no renewal: the node had answered a request whose coordinator no longer waited for it, so nobody closed its readers.

**Wrong guess.** It looked like a leaked reference. The readers did expire, but after twice the opening's timeout, which is 240 s for a job's scroll.

A used reader must last until the opening has ended and its first renewal has arrived. That is the timeout plus the 30 s that every renewal allows, so
the readers now get that: 150 s at most, and 60 s as before for the shortest timeout. Sending a close to each node that was asked would not suffice, because the opening can arrive after it.
The test is `ScrollRetryTest.releasesUnusedReadersSoonAfterTheOpeningTimeout`.
