# A witness on a full disk stopped the sole master

**Found by** an independent tester. The only data node lost power soon after its first start, and restarted on a full disk. Health, searches and `DELETE` were then a 503.

**Cause.** There were two.

1. `FrameFile` fsynced neither its padding nor the name of its temporary file, so the power loss released the space for the next rewrite. `DiskReserve` did not fsync its files either.
2. `MarkWriter` took every failure but a timeout for the refusal of a copied voter, which holds up the write without a limit. That included I/O errors and one failed connection.

**Fix.** Both reserves are fsynced. Only the refusal of a copy holds up the write, and any other failure counts as a stall, which ends after 5 s.
The refusal is recognized by its reason, because release 0.4.0 gives it the type of a failed connection.

**Cost.** One more fsync of a directory for each rewrite, which is every 64th record of a witness, and one for each file that grows. It was not measured.

**Test.** `FailingWitnessTest`.
