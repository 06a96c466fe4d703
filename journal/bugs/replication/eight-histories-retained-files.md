# After 8 promotions without proof, an unacknowledged tail needed an operator (R76)

- **Found by:** a review of the project's records.
- **How it showed:** By reading: files that end before the oldest listed history are retained, whatever replaced their tail.
- **Cause:** A routing listed only the last 8 histories, and every crash of a sole copy starts one.
- **Fix:** From format version 5 on, it lists 1,024. A list that reaches 8 entries without a loss gets a leading 0, which distinguishes it from a truncated one, so no record changes. Until the finalization the limit stays, because 0.4.0 takes any list with another length than 8 for complete.
- **Cost:** One number in the cluster state for each such promotion of a shard. Files that were away for over 1,024 of them still need an operator.
- **Test:** `ShardRoutingTest`.
