# One register for the marks of voters and of sole copies

## Problem

Voters and sole copies both detect an old disk by a position that they store on witnesses. Each had its own file handling, group commit and failure handling, which had drifted apart.
After a failed fsync, one store failed its requests, while the other left them unanswered for 3 s. One kept a single request for each sender and dropped the others
without a reply, while the other had no bound.

## Options

| option | verdict |
|---|---|
| One protocol, with one pair of messages, one file and one writer | Rejected on paper. Release 0.3.0 has both wire formats and both files, so a rolling upgrade needs them anyway, and a third would add code. |
| One writer for both | Rejected after listing their rules, below. Only the counting of replies is common. |
| **One `QuorumRegister` for the witness's side, with the two sets of messages on top** | Chosen. No format changes. |

| rule | voter | sole copy |
|---|---|---|
| the witnesses are recorded in | its own log, because it can have no master | the cluster state |
| without a quorum | it stores on all other voters | the master replaces witnesses, and both sets count meanwhile |
| a copied directory is stopped by | its address | a fence that the read stores |
| a witness with a corrupt file | refuses reads | answers from its readable records |

The register fails its requests after a failed fsync, and keeps at most 1,024 while the disk is stalled.
