# Runs of one dense column

A column is a shard's three machines, each with two cores and 8 GiB.

## What stalls a full machine?

With six million items, nodes of 0.4.0 stalled for 2 to 10 s and were taken for dead. The suspects are the collector, page faults on the
loop, write-back, and the compaction of huge pages. A large machine cannot tell them apart, even under a memory limit: its kernel always
has free huge pages, and its limits for dirty pages are those of 125 GB. So this needs three real small machines, and one for the load.
