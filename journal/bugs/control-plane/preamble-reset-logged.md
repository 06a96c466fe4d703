# A connection reset logged a stack trace

**How it showed.** A node logged a `NoSuchElementException` from `Preamble` when a peer reset a connection directly after its first bytes.

**Cause.** `Preamble` moves a channel to its lane's loop, and removes itself in the listener of that registration. If the registration completes before the listener is added,
the new loop can see the reset first, close the channel and empty its pipeline. The listener now checks that the channel is active.

**Wrong guess.** A reset that arrives together with the bytes does not cause it: the registration then fails, which was handled.

**Test.** `TransportTest.logsNothingForAConnectionThatIsResetDuringItsHandshake` resets 3,000 connections, because no test can pause a thread between those two calls.
