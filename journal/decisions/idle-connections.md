# Closing idle connections

**Problem.** A connection between two nodes stayed open until it failed. On 403 nodes, an outage of the masters raised a node's sockets from 1,200 to 1,870,
and 9 minutes later it still had them. At 1,000 nodes that is 2 million connections.

| option | verdict |
|---|---|
| Close the socket after a timeout, as Netty's `IdleStateHandler` suggests | A message that the peer has just sent is lost, which fails its call. The close is also reported as a disconnect, which starts an election or a failure check. |
| Only the node that opened the connection closes it | The same race, because both nodes send on it. |
| Shut down one direction of the socket | A peer's crash looks the same, and must still be reported at once. |
| **A frame of length 0 ends one direction** | Chosen. A node stops sending, and reads until the peer's end frame. Later messages open a new connection. |

One timer for each lane counts idle intervals, so a message costs one store to a field. A call that is still running keeps its connection open, because it is probed twice a second.

The timeout is 2 minutes. At the peak on 400 nodes two nodes exchange a write about every 3 s, so no busy connection pays another TLS handshake.
Release 0.3.0 cannot decode the frame, so connections stay open until the upgrade is finalized.
