# Commands of the guides failed as they were written

**Found by** an independent tester who followed the guides with TLS.

| how it showed | cause | fix |
|---|---|---|
| The launcher could not reach its nodes, and `curl` refused the load balancer | The guides used short host names and `search.example.com`, which `*.search.example.com` does not cover | Full names, and a second host in the certificate |
| The restore example was a 404 | It named an alias, and a snapshot lists only indices | It names the index, and the reader checks `indices` |
| The first repository could not be registered without a restart of all nodes | No example had `repository-path` | The sample file and both commands have it |
| `$WULAN_URL` and `both-cas.pem` were undefined, and the first `curl` ran before the warm-up had ended | Omissions | Both are defined, and the command retries |

**Cost.** None.

**Tests.** `InstallationCommandsTest.documentedCertificateCoversEveryHostOfTheGuide`, and `SnapshotApiTest.backsUpAndRestoresAsTheManualSays`, which now uses an alias.
