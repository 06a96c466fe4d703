# Writes waited for a second slow node, and for a lossy link

**Found by** a code review, and reproduced in simulation.

| symptom | cause | fix |
|---|---|---|
| With two slow disks among twelve nodes, writes stayed slow. | Only 1% of the data nodes, or one, could be marked as slow, so that the moved load causes no cascade. | One more mark is allowed 30 s after the last, up to a third of the data nodes. The load has moved by then, and the next node must still be an outlier. |
| With a link that delayed a tenth of one node's messages by 210 ms, no node was marked. | Nodes reported only the delay of their data loop and disk. | `LinkProbe` adds the delay of the link. |

The round trip of heartbeats alone was rejected as that delay: a bad path to the master would take a healthy node's copies out of sync. So a late heartbeat only starts
pings of two data nodes, and the best path counts. The master is not one of them: the simulator found a healthy node marked as slow because a starved master was its only peer
(`LinkProbeTest`).

**Cost.** Up to a third of the nodes can have their copies out of sync. A node with late heartbeats sends five pings a second.

**Left.** Writes wait for slow nodes beyond a third, for a link that loses too few packets to delay most windows of 20 pings, and for loss between one pair of nodes. The
lossy link was tested only in simulation. `SlowNodeKnownIssuesTest` has a test of each of the three, which is expected to fail.

**Tests.** In `SlowNodeScenarioTest`: `writesRecoverFromTwoSlowNodes`, `atMostAThirdOfTheNodesAreMarkedAsSlow`, `nodeWithALossyLinkLosesItsCopies` and
`nodeWhoseLinkLosesOnlyPacketsOfTheMastersIsNotSlow`.
