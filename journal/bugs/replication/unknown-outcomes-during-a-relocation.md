# The relocation of a primary gave writes an unknown outcome

**Found by** the simulator, for a write that waited in the primary's queue. A test of three processes then showed two more cases.

**Cause.** A copy that recovers from files has no request IDs from before its recovery. When the term changed, a coordinator cancelled its call
to the former primary and retried on that copy, which could not verify a retry with an earlier commit point. Shards of up to 10,000 operations
recover from the WAL, with their request IDs, so tests of small indices passed.

| the write, at the hand-over | fix |
|---|---|
| It is queued, or its response is still on its way. | The coordinator retries at once, but keeps the first call. If the retry is unverified and no other attempt was lost, it takes the former primary's result, or sends the write anew after its refusal. |
| It is executed, and waits for visibility or for `refresh=wait_for`. | The primary forces the refresh and answers before it hands over. |
| Some of its parts are executed. | The primary postpones the hand-over. After SIGTERM it does so for 2 s, and tries again within 3 s. |

The last two apply only to a write whose commit point precedes the successor's log. `RetryUnverified` now proves that its attempt wrote nothing.
Copying the request IDs in a recovery was rejected, because it changes the messages and the WAL.

One shard with 11,000 initial documents was moved in a loop for 20 s under four writers, once before and once after the fix:

| requests | with an unknown outcome before | after |
|---|---|---|
| one document | 3 of 709, in 46 moves | 0 of 745, in 46 moves |
| one document with `refresh=wait_for`, and an interval of 4 s | 141 of 168, in 48 moves | 0 of 170, in 49 moves |
| 3,000 documents | 4 of 125, in 17 moves | 0 of 190, in 15 moves |

**Cost.** A hand-over can be later, and can force a refresh within its pause of at most 1 s. A retry that used to fail at once waits for a former primary
that is online, until the write's `timeout`. The fix needs format version 3, but changes no record. If the primary crashes just after a copy's recovery, the outcome is still unknown.

**Two hand-overs.** An independent test with relocations and rolling restarts got an unknown outcome for 5 of 4,053 bulk requests. Those that it logged had spanned two hand-overs of a shard,
and a coordinator kept only its first call. It now keeps each, and uses a response once all later attempts are known to have written nothing.
`DocumentCoordinatorTest.takesTheResultOfARetryAfterASecondHandOver` and the three tests after it show that.

**Test.** The three tests of relocations in `WriteScenarioTest`, and `DocumentCoordinatorTest.sendsAnUnverifiedRetryAgainIfTheFormerPrimaryRefusedTheWrite` with the two after it.

Release 0.4.0 changed this design; see [request-times](../../decisions/request-times.md).
