# Restarts that follow only `/_ready`

## Problem

An orchestrator stops the next node as soon as the last one is ready. In release 0.3.0, `/_ready` was 200 at the join, before any copy was in sync,
and SIGTERM stopped a node with the only in-sync copy. Two rolling restarts of four nodes turned 8 of 24 shards red twice, and 871 of 8,310 searches were partial.

## Readiness

| option | verdict |
|---|---|
| Ready while the cluster is green | One lost node would remove every node from the load balancer, and nodes that start one at a time would deadlock. |
| Ready while the node's copies are in sync | Each rebuild would remove its 60 targets from the load balancer. |
| Wait for a fixed time at most | A file copy of 25 GB takes minutes, and the state shows no progress meanwhile, so any timeout is wrong for some cluster. |
| **Wait once, while the state shows that a primary is recovering a missing copy** | Chosen. A copy that cannot recover has no primary, has retained files, or is dropped by the master. |

A node on an empty disk has a new ID and no copies, so it counts the copies of the offline node with its name and address.
A pending promotion and an election cannot be told from a wait for a node that is not started, so only those have a timeout, of 10 s.

## The stop

The wait comes before the node fails its readiness. With two nodes, the one that catches up is not ready either, and the other order would leave the load balancer
without a backend. The node checks again after its grace period, because another node can join in those 7 s.
It does not wait for an offline node, since it cannot know whether that one will return.
