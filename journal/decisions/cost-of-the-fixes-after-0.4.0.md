# What the first fixes after 0.4.0 cost together

Most fixes of 0.5.0 were not timed one by one, because the development machine had a load average of 100 to 300. This is their sum under a steady load, on an otherwise idle 32-core AMD EPYC virtual machine.

    taskset -c 0-7 bin/wulan cluster start --dir DIR --masters 3 --data-nodes 4 --heap 2g --processors 2
    taskset -c 16-31 bin/wulan bench --manifest DIR/cluster.json --profile production-small --rate 4000 --warmup 45s --duration 60s --threads 4

| three alternating runs | 0.4.0 (5acea5af) | 98e5705d |
|---|---|---|
| CPU seconds for 1,000 operations | 0.780, 0.608, 0.581 | 0.735, 0.639, 0.608 |
| search p99, in ms | 16.3, 7.0, 6.4 | 7.6, 8.0, 6.3 |
| write p99, in ms | 32.1, 20.6, 19.2 | 21.6, 20.4, 20.1 |
| load of 1.7 million listings, in s | 29, 29, 24 | 28, 24, 25 |

No run had a refusal, an error or a wrong answer. The median CPU time is 5% higher, which lies within the range of 0.4.0: both builds became faster with each run, as the host became quieter.
The two quieter pairs each show 5%, so a cost of that size is likely, but not established. No profile was taken. The candidates, from reading, are the WAL's parity block, the heap guard and the JSON symbol tables.
The highest load, `production`, and clusters with slow nodes were not measured.
