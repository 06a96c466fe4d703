# A generated class for each record's codec

**Problem.** At a node's real rate, encoding and decoding were 7% of the CPU time, although each record already had one composed method handle. A nested record still passed through
a wrapper, a lambda, a handle, its lambda form and an interface table, and all lists shared one loop with a polluted type profile. After a wake-up, each of those objects is a cache miss.

| option | verdict |
|---|---|
| Compose the handles of nested records too, through call sites | The JIT would inline whole trees into each message, which duplicates code and lengthens compilation. Not built. |
| Hand-written codecs for the frequent messages | Each type would be declared three times, and the format listing could not check them. |
| **A hidden nestmate for each record, from the JDK's class-file API** | Chosen. It reads fields and calls the constructor directly, has its own list loops, and holds nested codecs in static constants. The bytes are unchanged. |

The four messages of a write were encoded and decoded once, in three alternating runs on a Xeon at 2.8 GHz. For the cold figures, 96 MB were written before each of 200 repetitions, of which the table has the median.

| | method handles | generated classes |
|---|---|---|
| warm caches, µs | 3.3, 3.2, 3.1 | 2.0, 2.6, 2.1 |
| cold caches, µs | 65, 75, 70 | 49, 47, 48 |
| first use in a new process, ms | 398, 479, 424 | 395, 356, 357 |

So the same code takes over 20 times as long with cold caches, and that is how a node runs it. In the profile of a cluster, the codecs of the data loop fell from about 3.6% to 2.4% of the node's time.

**Wrong guess.** I expected half. What remains is the misses on the code itself, on the values, and on the lookup of a message's type.
