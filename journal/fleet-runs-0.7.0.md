# Runs on real machines for 0.7.0

Each run's question was written before it began. A machine has two cores and 8 GiB, and its network is tunnelled through those cores. All runs have TLS and three copies.
[The run at full size](where-the-time-goes.md) and [the trial of ticks](freshness-on-a-fleet.md) have entries of their own.

## A first load of one full shard

**The question.** On loopback, handling a loaded item as one thing took the loop from 26 to 15 µs an item. What is left on real machines, where TLS, the tunnels and a short page cache cost more?
Three machines load 7.1 million items into one shard, and each is profiled.
