# Messages and packets of a request

**Problem.** On 403 nodes an operation sent 16.3 packets, and the target is 8 at a fan-out of 5. A write needs 4 messages, and a search 2 for each node that it asks;
`FullCountMessageTest` checks both on 400 simulated nodes. At a mix of 12 writes to 5 searches that is 5.8 messages, so the rest is TCP's empty acknowledgements.

**Cause.** Linux delays an acknowledgement only in its interactive mode. It enters that mode when a socket replies within 40 ms, and leaves it when a delayed acknowledgement
has to be sent alone, which follows each response. Both nodes call each other on one connection, so every second request met a socket outside that mode.

| option | packets for a call | verdict |
|---|---|---|
| Unchanged | 3.4, measured | |
| A connection for each direction | 3, computed | It doubles the connections. |
| `TCP_QUICKACK` off before each read | 3 to 4, from the kernel's source | After 200 ms of silence, Linux acknowledges on arrival, before the read. |
| **`TCP_QUICKACK` off 55 ms after a connection's last read** | **3.0, measured** | Chosen. It costs one system call after an isolated message, and no timer. |

Twenty nodes in one JVM served 200 operations a second, with the change switched on and off every 7 s. `ss` counted the segments of the data and search connections.

| | data packets | empty packets | empty for each data packet |
|---|---|---|---|
| off | 4,409; 4,538 | 3,060; 3,182 | 0.69; 0.70 |
| on | 4,776; 4,568 | 2,381; 2,303 | 0.50; 0.50 |

That is 12% fewer packets, and the floor of TCP on a connection that is idle between calls: 8.6 for each operation at a fan-out of 5 (computed). The gain in CPU time was not measured.

**Wrong guess.** The first count showed only 5%, because it included the control connections. They carry one direction each, so every lease message is acknowledged separately.

## Forwarding a search to a node that holds its index

Not built; these figures are computed. The forwarding call replaces one shard request, which becomes local, so a search still takes 5 calls. The connections among the 5 nodes
of a busy index would carry a message within 40 ms, which saves 4 of the search's 15 packets and 1.2 for each operation. But the whole page of about 12 kB would be encoded and
sent once more, which is 6 further packets at an MTU of 1,500. The busiest nodes would also coordinate all searches of the busiest index.
