# The status page stayed green for 10 s if its node froze between two requests

The browser test of a frozen node failed in one of three CI runs. It freezes the node as soon as the page is green, which is between the page's request for the status and that for the shard map.
Only the first had the 3 s timer that marks the data as stale, so the second waited for its timeout of 10 s. Both now have it, and a test withholds the shard map's response.
