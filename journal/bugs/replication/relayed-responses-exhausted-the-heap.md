# Relayed responses exhausted their sender's heap (H10)

**Found by** a test that checks clients' histories under faults.

**How it showed.** With one broken link, 40 clients with responses of 8 MB ended a node of 512 MB within 30 s.

**Cause.** A response's reservation ended once the direct connection was writable, while the response waited in the queue of a relay.

**Fix.** `Rpc.awaitSent` waits for the queues of the relays too.

**Cost.** Large responses across a broken link get a 429 once they fill `http.max_response_memory`.

**Test.** `RpcTest.keepsTheReservationOfAReplyUntilItsTransferEnds`.
