# "Three masters become one" lost acknowledged indices (C2)

**Found by** an independent test that followed the manual: stop all three, and run `force-master` on the elected one. Health was green, and 11 of 14 acknowledged indices were gone.

**Cause.** A master that gets SIGTERM hands over and exits, and the other two go on committing. So the elected one had the fewest changes.
The command always needed `--accept-data-loss`, which also made the data nodes accept the loss.

**Fix.** `StopOrder` reads from the directory whether a quorum of other voters remained. If one did and the master had stopped on request, the command refuses unless `--other-masters-lost` is given.
If none did, it needs no `--accept-data-loss`, and then stores no consent. One directory cannot prove that the others never started again, but without a consent every node that has applied a later version refuses the master and keeps its data.
`--dry-run` prints the term and the version by which disks are compared.

A reduction through Raft was not built: a voter is removed when most lists lack it, and the second of two voters always lists itself.

**Cost.** A recovery from the backup of a master that was stopped for that backup needs one more option.

**Test.** `MasterReductionTest`.
