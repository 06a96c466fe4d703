# What the fixes after 0.2.0 cost under a steady load

Commits 4cfe2131 and c439f2d5 ran alternately, three times each, with one master and four data nodes of 2 GB on one 32-core virtual machine:

    bin/wulan bench --manifest DIR/cluster.json --profile market --rate 3000 --warmup 20s --duration 15s --index-setting number_of_replicas=N

| replicas | figure | 4cfe2131 | c439f2d5 |
|---|---|---|---|
| 1 | CPU seconds for 1,000 operations | 1.70, 1.44, 1.23 | 1.85, 1.52, 1.35 |
| 1 | write p99, ms | 29.6, 25.9, 22.7 | 59.1, 23.8, 22.3 |
| 1 | search p99, ms | 14.5, 9.2, 6.0 | 33.0, 8.5, 7.7 |
| 0 | CPU seconds for 1,000 operations | 0.86, 0.81, 0.82 | 1.05, 0.83, 0.93 |
| 0 | write p99, ms | 14.3, 12.4, 12.5 | 16.9, 12.7, 14.4 |
| 0 | search p99, ms | 9.0, 6.8, 6.7 | 8.7, 4.9, 6.2 |

The median CPU time rose by 6% with a replica, and by 12% without, where writes now wait for witnesses. The ranges overlap, and the host
was busy during the first runs. No run had a wrong answer or a lost write.
