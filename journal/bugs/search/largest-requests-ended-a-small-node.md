# The largest accepted requests ended or blocked a node of 256 MB

**Found by** `EndpointLimitsTest`, on its first runs. It shrinks each request by a third until the node accepts it, because the dangerous request is the largest one that passes the estimates.

| how it showed | cause | fix |
|---|---|---|
| A mapping, template or list of aliases with 100,000 to 300,000 entries ended the node, or left it without a master. | The default limit of the metadata was a quarter of this heap. A change holds several copies of its value, and the estimate of a JSON object is half of its size. | The default is at most a sixteenth of the heap. An eighth still lost the master. |
| A bulk of 15,000 empty documents with a `routing` of 15 KB in its URL ended the node, and again after its restart. A long index name gave a 500. | Each item repeats the URL's parameters, and the estimate counted only the body. | `RestRequest` reserves long parameters and index names for each item of a `_bulk`, `_mget` or `_msearch`. |
| A repository with a `location` of 780,000 components ended the node. | The settings had no limit of length. | They have that of other options. |
| An index name of 20 MB gave a 500. | The error quoted it several times. | `FailureWriter` truncates each text at 32,768 characters. |
| 2,000 patterns of `_source` took over two minutes on a document with 230,000 keys, and 300,000 patterns a minute on 100 hits. | Each comparison split its pattern, and their number had no limit. | `Wildcards` compares in place, which took the first case to 14 s under load. A request has at most 4,096 patterns, and [256 wildcards](analyze-and-mget-blocked-a-pool.md). |
| Removing aliases by 2,000 patterns blocked the master for over two minutes. | Each match of each pattern evaluated all patterns again. | `AliasUpdate` evaluates them once for each name, and only if one is an exclusion. |

**Cost.** A heap below 1 GB has a lower default limit of the metadata. Metadata beyond it stays, but cannot grow until `cluster.max_metadata_size` is set. A request with a URL of over about 128 characters of parameters counts more heap for each item.
The time of a list of wildcards is still the product of their number and that of the names.

**Tests.** `EndpointLimitsTest`, `WildcardsTest` and `SourceFilterTest`.
