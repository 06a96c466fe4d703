# A reindex did not end while clients deleted faster than its throttle

**Cause.** The second pass ended only at each shard's last operation, and read at the job's throttle and batch size.

| option | verdict |
|---|---|
| Stop at the `_seq_no` that each shard has when the pass begins | It is wrong. A document that the first pass has missed can move again, and both of its records then lie above that number. The job would omit it silently. |
| Slow the writers, as a live reindex does | A job with `requests_per_second` promises never to slow a client. |
| Ignore the throttle for everything since the start of the job | The deletes of a whole day would be copied in one burst. |
| **Throttle up to the start of the pass, and read the rest in unthrottled rounds** | Chosen, in `SecondPassRounds`. Those rounds copy only what clients have written during the previous one. |

Clients can in principle outpace even that, so ten rounds without a smaller backlog end the job with a 409. Only `SecondPassRoundsTest` covers this rule; no load has triggered it.

**Cost.** One more request to each source shard for each round.

**Test.** `ReindexDeletesTest.endsAlthoughClientsDeleteFasterThanItsThrottle`, which was expected to fail.
