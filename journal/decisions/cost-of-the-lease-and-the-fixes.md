# What the short lease and the fixes cost together

## Question

The lease of 150 ms may add at most 3% of release 0.3.0's CPU time at peak load. Admission, the search phases, the reference-counted
block cache and the new write path changed at the same time, and each had been measured only on a busy machine.

## Measurement

An otherwise idle machine with 32 AMD EPYC cores ran af1abdec and 2e3ee13a alternately, three times each. Three masters and four data
nodes with 2 GB of heap shared 8 cores, without TLS. The generator had 16 other cores.

    bin/wulan bench --manifest DIR/cluster.json --profile production-small --rate 5000 --warmup 60s --duration 40s

| | af1abdec | 2e3ee13a |
|---|---|---|
| CPU ms for each operation | 0.732, 0.786, 0.780 | 0.838, 0.803, 0.805 |
| search p99, ms | 16.1, 15.6, 15.8 | 15.0, 15.4, 13.3 |
| write p99, ms | 30.3, 30.0, 31.2 | 26.9, 29.8, 28.2 |
| documents loaded a second | 47,845, 57,253, 60,094 | 56,032, 54,311, 53,092 |

No run had a refusal, an error or a wrong answer.

## Result

The median CPU time is 3.2% higher, and all three runs are above the earlier range. So the kernel's 1.11x does not show end to end
on this profile, or something else has used it up. This is about half of the peak, and the run does not tell the lease's share from that of the other
changes. The next step is a profile of both builds at this rate, by thread.
