# A drain outlived its node, and a drained node could not drop its role (C12, C9)

**Found by** an independent test of the documented procedures. A pod that was added after a removal got no copy. A drained node refused to start without the data role.

**Cause.** `forget` kept the excluded name, which a stateful set uses again. The check of the role took the directory of the shared indexes for a copy.

**Fix.** `forget` frees the name unless another node has it, and the check skips that directory.

**Cost.** A forgotten node that starts again receives copies.

**Test.** `AdminCommandTest`, `NodeRoleTest`.
