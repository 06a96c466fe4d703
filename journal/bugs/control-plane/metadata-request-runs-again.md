# A metadata request ran again after its answer

**Found by** an independent test with stalled connections. A `DELETE` that got a 403 deleted the index two elections later, and the
retry of a `drain` undid a later `drain --undo`. A code review had noted the same for mappings, and for any retry after 1,024 other changes.

**Cause.** An attempt named no term, so any later term executed it. Refusals were remembered for one term, only some kinds of
request had an ID in the state, and both tables took a request that they had forgotten for a new one.

**Fix.** It is in the layer that all requests pass, and uses no clock.

- An attempt executes only in the term that it names. An answer therefore ends all attempts for earlier terms.
- Within a term, `RequestQueue` remembers each sender's highest request ID whose outcome it has discarded, and refuses IDs up to it.
- Every request that changes the state gets a record there, except the conditional requests of nodes. The sender names the last
  record that it had applied before its first attempt. Records are discarded oldest first, so while that one is listed, a missing
  record proves that the request has not taken effect. Otherwise `EarlierRequests` refuses it. The list is read at the start of
  the term, so that the term's own requests cannot cause such a refusal.

A refusal of the last two kinds is a 503, because the outcome is unknown. Storing refusals in the state was rejected: it would make
each refused request a new version, and the term already excludes the late attempt.

The simulated network used to encode every message in the base format version, which drops the new components. It now uses the
sender's version, as the transport does.

**Cost.** Three components in format version 3, and about 10 bytes in a delta for each request. A request that spans an election and
over 1,024 records gets a 503. Until an upgrade is finalized, attempts name no term, and only the records protect them.

**Tests.** `RepeatedRequestTest` draws tables of 1, 2, 8 and 16,384 entries, delays attempts by up to 20 s, loses replies and replaces
the master. With the three rules disabled, all of its 40 seeds fail: 20 by a change after a 400, and 20 by a repeated change.
