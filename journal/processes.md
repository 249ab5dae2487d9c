# Several nodes on a machine

## The problem

Machines of eight cores took 1.2 times the changes of machines of two. A node has one loop for consensus, staging and assembly, and one writer for each shard's index. Three nodes get three shards, whatever their cores.

## The options

| Option | Why, or why not |
|---|---|
| A loop for each shard | About 2,500 lines through the log, Raft and the simulator, with a risk of lost writes. Not built |
| Tell operators to start several nodes | Each would size itself for the whole machine, and with too few zones two copies could share a machine |
| Several nodes in one JVM | They would share the compiler's work. But a node reads its heap from the JVM, and one node's failure ends the process. Not built |
| **One command that supervises child processes** | Chosen. A node stays exactly what it was, and a crash stops one node only |

## Choices

- **Node 0 keeps the folder and the ports.** So a running cluster can gain nodes, and the seeds still name one node on each machine. The others live in `processes/N` below it, since a service or a container may write only there.
- **The supervisor divides its own largest heap.** So `-Xmx` and `MaxRAMPercentage` both mean the whole machine. `MachineShare` divides the memory and the free disk, and `ActiveProcessorCount` the cores. Nothing is pinned.
- **A node ends when its standard input does.** That is how a killed supervisor leaves no orphans. `Process.destroy` closes that pipe, so a polite stop must use the handle.
- **A machine is the host of an address.** It needs no new field, and clusters that already ran several nodes on a host gain too. A shared host counts before a shared zone.
- **The first leaders are spread over machines.** Without that, all four leaders of three machines of four nodes were on one machine in `SharedMachinesTest`.
- **Each node has its own HTTP port.** A shared port would have made `/metrics` and `/health` answer for a random node.

## Measured

These are single runs of `bench --rate max --cores 8 --processes 4 --connections 48`, for 20 s after 90 s, on one host of 32 cores whose disk all twelve nodes shared.

| Shards | Changes a second | Cores busy, of 24 | First load, items a second | Search median |
|---|---|---|---|---|
| 4, the default | 349,000 | 16.6 | 30,900 | 35 ms |
| 12 | 367,000 | 21.6 | 26,500 | 78 ms |

Twelve shards make every node alike, but gain 5% for 30% more CPU, so the default stays. With four, a commit took 61 ms on average, which suggests that the disk set the rate.

A later build ran with its files in memory and `--connections 96`, for 20 s after 80 s. It took **493,000 changes a second** on 22.6 cores, and loaded 29,000 items a second.
Three nodes of two cores, also in memory but beside three other clusters, took 109,000 changes and 11,800 items. That is 4.5 and 2.5 times, from one run each. The small cluster's neighbours flatter it, since 24 cores are only four times six.

## On a disk, and beside searches

Build `0a72c9e2`, or the one before it, ran once in each shape, in turn, on a machine of 32 cores whose one disk all nodes shared. The nodes were unrehearsed, and had 400,000 items.
Each run had three phases of 14 s, each after 18 s of warming up: changes flat out twice, and then searches flat out beside 800 changes a second.

| Three machines of | Changes a second | Cores busy | First load, items a second | Searches a second | Their median |
|---|---|---|---|---|---|
| 2 cores | 103,000; 132,000 | 5.8 | 13,600 | 3,100 | 21 ms |
| 8 cores, one node | 278,000; 301,000 | 10 | 31,100 | 30,500 | 8 ms |
| 8 cores, `--processes 4` | 443,000; 458,000 | 21 | 24,700 | 2,800 | 94 ms |

**Changes are 3.5 times on a disk, and the load 1.8 times, against a must of 2.5.** One node a machine gave 2.3 times for both. The host kept the last run's cores waiting for 4% as long as they ran.
The load lasts 13 to 30 s, so it is largely compiling, which twelve JVMs do four times over. That is probably also why the searches are so few: one of eight cores compiles in seconds what one of two does in a minute.
So the searches' figure is the price of the first minute. Warm, each search still asks four shards on several nodes, and that was not timed.

## What is left

- No real machines have run it, and neither have the fault tests.
- A machine's nodes share its disk, and each syncs its own log.
- A running cluster that gains nodes keeps its shards until `freshet split`, or until it has twice as many columns as shards. Node 0 has a smaller heap until its copies have moved.
- A machine that is the whole cluster still keeps three copies, unless it is given `--staging-copies 1 --search-copies 1`.
