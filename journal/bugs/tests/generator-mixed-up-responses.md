# The load generator mixed up responses when it ran out of file descriptors

**Finder.** A run on 403 nodes, in which two of six generators reported 33 wrong answers, and then never finished.

**Symptom.** Searches got the response of a write, or the hits of another index, in bursts.

**Cause.** Those two generators had reached their limit of 20,000 descriptors. When Netty cannot create a socket, it calls the connect listener on a global thread, which then changed the
connection pools beside their event loop. I first suspected the server's standby thread, because the slowest machines were involved.

**Fix.** The listener moves to the event loop (`HttpClientTest`). The test checks the thread; I did not reproduce the mix-up itself.
