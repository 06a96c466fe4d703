# A bound on a reindex's duplicates depended on the seed

**Found by** seed 16 of `ReindexScenarioTest.omitsNoDocumentThatKeepsMoving`, after unrelated changes of the timing. It had 3 duplicated IDs, and allowed 2.

**Cause.** A job that ends within a move copies both routings, as documented. How many of 12 IDs are within a move then is chance: 2 of 600 seeds exceeded the bound, and none of 600 on release 0.4.0.

**Fix.** The test now justifies each duplicate, also the first two: the source must have ended both routings only after the job's last batch on the nodes of their shards. All 600 seeds pass, with the same schedules for seeds 16 and 209.

**Follow-up.** A second reader found that a job which stops reading early justifies all of its duplicates. So the sum over the seeds is now bounded too, by 5 plus one for every ten seeds.
That is 9 for the default 40 seeds, where the old bound allowed 80. Seeds 1 to 40 have 3 duplicates, and seeds 1 to 200 have 6.
