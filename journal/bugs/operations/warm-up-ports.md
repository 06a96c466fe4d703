# A warm-up lost its ports

**Problem.** 7 of 400 warm-ups failed with `Address already in use`. `WarmUp` bound ephemeral ports, closed them, and started its nodes on them seconds later, while
other processes opened connections.

**Options.** A retry would repeat the start of the nodes. Binding port 0 does not work, because the master's address must be known before it starts. So the sockets now stay bound
without listening. With `SO_REUSEADDR` on both, Linux lets the node listen on the same port, and gives it to no outgoing connection.

**Test.** `WarmUpTest.keepsItsPortsFromOtherSockets`.
