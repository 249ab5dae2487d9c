# Runs on real machines for 0.7.0

Each run's question was written before it began. A machine has two cores and 8 GiB, and its network is tunnelled through those cores. All runs have TLS and three copies.
[The run at full size](where-the-time-goes.md) and [the trial of ticks](freshness-on-a-fleet.md) have entries of their own.

## A first load of one full shard

**The question.** On loopback, handling a loaded item as one thing took the loop from 26 to 15 µs an item. What is left on real machines, where TLS, the tunnels and a short page cache cost more?
Three machines load 7.1 million items into one shard, and each is profiled.

**The result,** with build `bc181f6a`, on hosts that were a quarter slower than usual: 9,619 items a second, and 10,500 once warm. That is no better than 0.6.0's figure on other hosts, and far from the must of 16,000.
Of the six cores, workers took 1.7, the loops 0.8, drains and merges 0.7 and HTTP 0.4. The leader sent 5 KB for each item. So most of the work is done three times, and only building once can reach the must.

The same nodes were then restarted on build `020f5ef9` with an ahead-of-time cache, and offered 800 changes, 2,000 bulk rows and 2,500 searches a second for 210 s. One was killed after 135 s.
It opened its port after 3.4 s and its index after 14.5 s, and took requests after 24 s. All checks passed, but **the machines were full throughout, and refused a fifth of the searches.**
The optimising compiler took 0.3 of a core on each for three minutes. A search cost 650 µs in the query threads, and as much again in HTTP and the loop. The run took 4 core-hours.

## Searches in two rounds, on 75 machines

**The question.** In the simulator, the new rounds of a search take its median from 85 to 40 ms. Do they on real machines, where a packet is dear, and which of their settings matter there?
The fleet has 20 million items, and switches one setting every 30 s.
