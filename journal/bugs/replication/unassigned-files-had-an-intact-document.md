# Unassigned files were deleted with the last intact version of a document

**Found by** a code review.

**How it showed.** A document was corrupt on a shard's only in-sync copy. The master rebuilt the replica on another node, and the former replica then deleted its files.
Health was green, and only one log line and the failing snapshots showed the loss.

**Cause.** The evidence for a deletion compared logs, and ignored whether the primary could read its documents. A node also kept that evidence for a whole term, so it could predate the file copy that found the corruption.

**Fix.** A primary refuses to describe its history while it has a lost document or a fault. No message changes, so a node of 0.2.0 keeps its files too. A refusal for a fault starts a repair, so that damage
outside live documents blocks nothing. The evidence expires after 5 s and with each change of the routing. Each copy logs its lost IDs, and counts them in `wulan_lost_documents`.

**Cost.** Until the document is overwritten or deleted, each move of the shard leaves its files behind, a drain waits, a corrupt replica is not rebuilt on its node, and unassigned files of an earlier history are not listed in `retained_files`.

**Tests.** `LostDocumentRetentionTest` and `LostDocumentTest`. In one run of three processes, the former replica kept the files of a lost header, head and value, deleted those of an intact index,
served the intact head as an added replica, and deleted the others after the overwrites.
