# Further failover times of 0.4.0

The manual has the second of two series on the frozen code. In the first, the simulator's threads shared the same 6 cores for all but the last fault, and the machine's load average was 85 to 142.
No measured request failed or was partial, and its history passed the checker.

| fault | target | longest write, in s | search p99, in ms |
|---|---|---|---|
| none | | 0.14, 0.21, 0.20 | 74, 112, 117 |
| data node killed | 0.5 s | 0.47, 0.41, 0.28 | 199, 55, 26 |
| data node frozen | 1 s | 1.15 (**missed**), 1.16 (**missed**), 0.86 | 286 (**missed**), 109, 82 |
| data node cut off | 1 s | 0.94, 0.78, 0.72 | 83, 78, 53 |
| the elected master and a data node cut off | 2.5 s | 2.45, 1.96, 2.03 | 78, 58, 56 |
| primary and replica separated | 1.5 s | 0.97, 0.55, 0.67 | 113, 25, 27 |
| a primary's transport port blocked | 1.5 s | 1.18, 0.85, 1.00 | 90, 30, 55 |
| data node stopped with SIGTERM | | 0.15, 0.07, 0.07 | 41, 23, 36 |
| all masters killed | | 0.91, 0.11, 0.13 | 144, 103, 54 |

These figures are from before the changes for [congested hosts](../decisions/congested-hosts.md). They had 12 cores of an idle machine, a rate of 600, and a new cluster for each run, so they are no comparison.

| fault | target | longest write, in s | search p99, in ms |
|---|---|---|---|
| none | | 0.17, 0.13, 0.12 | 92, 55, 36 |
| data node killed | 0.5 s | 0.52 (**missed**), 0.35, 0.29, 0.32, 0.32, 0.34 | 217 (**missed**), 78, 29, 63, 109, 77 |
| data node frozen | 1 s | 0.69, 0.65, 0.70 | 46, 77, 54 |
| data node cut off | 1 s | 0.74, 0.61, 0.73 | 53, 53, 53 |
| the elected master and a data node cut off | 2.5 s | 1.99, 1.99, 1.97 | 75, 58, 54 |
| primary and replica separated | 1.5 s | 0.64, 0.70, 0.69 | 38, 14, 13 |
| a primary's transport port blocked | 1.5 s | 1.04 to 1.15 | 53 to 116 |
| data node stopped with SIGTERM | | 0.10, 0.18, 0.18 | 15, 64, 61 |
| all masters killed | | 0.13, 0.06, 0.06 | 93, 17, 14 |
