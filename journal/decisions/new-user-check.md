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
