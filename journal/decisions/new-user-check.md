# Following the manual on 2 cores

A model that wrote none of the code ran the README's commands on a fresh clone with `taskset -c 0-1`, and
followed the runbook from the tarball. Other work loaded the machine, so each time is one rough sample.

## The test command was too slow

The first run was stopped after 57 minutes, with three random fault scenarios left. A scenario took 70 to
150 s, of which 20 s were the start of 6 to 8 JVMs; a restart under load took another 15 to 28 s.

| JVM option | CPU seconds to start a node, index and search |
|---|---|
| none | 5.2 |
| no transparent huge pages | 4.8 |
| no bytecode verification | 4.9 |
| class data archive (4 s to write) | 2.9 |
| AOT cache (13 s to write) | 2.6 |

The fault tests use the archive, and their clients run without C2. The two were not timed apart. With both,
the disk scenarios fell from 580 to 238 s and the whole build to 43 minutes. That is still too long for
a first command, so `verify` runs three scenarios, and CI runs all with `-Dfull`.

## Fault tests that failed

| symptom | cause | change |
|---|---|---|
| 172 partial searches while a primary could not reach its replica | The system. A search waited 3 s for a read lease, and the CPU-starved master took 6 to 8 s to remove the replica | It waits up to 30 s while a master is known |
| 429s in two scenarios that allow no failure | The tests. Cold JVMs were 9 s behind the load before the fault | They first wait until the cluster sustains the load |
| An empty health status | The test. Stalled writes had used up the client's request limit | Probes bypass that limit |

A lower rate or allowing 429s would have weakened the tests. A second model checked both test changes.

## Operator mistakes that did harm silently

| mistake | effect | now |
|---|---|---|
| One start of a data node with `--roles master` | Its disk counted as old, and a sole copy stayed red | Refused while it holds copies |
| A node stops during `drain` | Its copies left the table that the command polled, so it counted as empty | The command fails |
| Renewing a certificate without `--hosts` | It was valid only for localhost | The hosts are kept |
| `masters:` without a value | The default applied | Refused |
| `WULAN_LOG_LEVEL=warning` | Logback's fallback is DEBUG | Refused |
| Asking another node for green in a rolling restart | Green while the restarted master was still down | The runbook asks the restarted node |
| `bin/wulan demo`, then `bin/build verify` | Maven found the classes current and skipped Error Prone | `verify` recompiles |

# The check of release 0.4.0

A model that wrote none of the code repeated the check on a machine with a load of about 100 on 32 cores. No check found lost data or a wrong answer.

## Upgrade

| check | result |
|---|---|
| 3 masters and 3 data nodes of 0.3.0, upgraded by the changelog under `wulan bench`, a versioned feed, two throttled reindexes and a snapshot every few seconds. A data node, the elected master and a killed data node were rolled back and upgraded again. | Both jobs and all snapshots succeeded, and no write was lost. The history checker passed on 74,830 requests. |
| The same with TLS and credentials, in a mixed order of the nodes, without the history checker | The same. A node that had not joined yet answered 503. |
| Two clusters of each earlier release, one stopped and one killed, with 3 indices of 1,200 IDs, about 30 field definitions, routings, external versions and values of 400 KB | All 4,006 recorded responses were equal after the first start, and again after a merge and a kill. All of about 400 tombstones refused an old event. Only the scores of 0.1.0 and 0.2.0 differed, which counted deleted documents. |
| Their snapshots (0.1.0 has none), for 0.3.0 before and after the finalization | The same. |
| The names of the metrics, settings, options and response fields of 0.3.0 | None is gone. |

The first check and the killed clusters passed again on the final code, 87bcc472, whose server code also wrote the fixtures.

The first run failed with 586 "lost writes", which was a false positive. It used the checker of 0.3.0, which derives an index's generation from `_primary_term / 10000`, and the terms are now
milliseconds. The changelog says so now.

Trying 21 index definitions before the finalization, and then rolling back, showed what the version checks miss. A template with a new tuning hint, a dynamic template with a new type, and an alias filter with `rank_feature` are accepted,
and 0.3.0 then refuses the requests that use them with a 400 that names the cause. The check of `rank_feature` in `SchemaValidator.findFilterProblem` runs only for the swap of a live reindex. No check was added, because nothing is misread; the upgrade guide names the rule.
Two [synonym options](../bugs/api/synonym-options-before-finalization.md) had a misleading error.

## New user

`bin/wulan demo` passed on a fresh clone in 5.6 minutes with its build, on 2 cores that `bin/verify` and other work shared. `bin/verify` passed there in 53 minutes, with 62 minutes of CPU time and no timeout: 40 minutes for 4,391 tests, and about 4 each for the fault tests, the static analysis and the simulator.
The tutorial and the README's requests gave the described results from the clone and from the tarball. On those starved cores, the first index creation logged the stack of a late event loop, which looks like a crash.

105 variants of the configuration, the four security files, a synonym list and a stop word list (line ends, encodings, byte order marks, spaces) were read correctly or refused with the file's name. An empty `admin.sha256` lets the node start, and matches no secret. The only ordinary form that is refused is a certificate with spaces at
its line ends, which Netty's reader rejects.

## Second reading

| change | check | result |
|---|---|---|
| `FactorWindow` | 12,124 random `function_score` searches on 30,000 documents with 10 field types and 9 distributions, beside 0.3.0 | All hits, scores, totals and statuses were equal; a third were 400s. |
| `reciprocal` in `CancellationTest` | reading | It is as strict, but has no window. A new case has a rising field, on which the window skips nothing. |
| Highlights of empty values and prefixes | 5,259 random searches with 11 analyzers, most also on 0.3.0 | No 500, where 0.3.0 had 62. The sampled differences were empty tags that are gone, and matches that `fvh` had missed. |
| `_termvectors` errors | 5,259 random requests | No 500, and one [bug](../bugs/api/term-vectors-of-a-long-keyword.md). |

## Fixtures of format version 4

The generators of 0.3.0 would have frozen none of this release's stored features, and the samples failed on `float[]`. `FixtureFeatures` and `FixtureJobs` add them. One shard has over 2^20 vector components,
because a smaller one is searched without its stored one-bit codes.
