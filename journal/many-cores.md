# Many cores

Three nodes of eight cores should do three times the work of three nodes of two. Release 0.4.0 did 1.5 to 1.9 times. **Changes miss that, at 2.1 to 2.8 times. Searches made 3.4 and 2.5 times in [two runs](figures-0.6.0.md#nodes-of-eight-cores).**

## What is serial

These are single runs of 8 s, after 20 s of warming up, on three nodes of eight cores with 200,000 items and no TLS. The machine was quiet, and the build was about `57ad38eb`.
The matching run on two cores timed out, so there is no ratio.

| `bench --cores 8` with | A second | Cores busy of 24 | The loop |
|---|---|---|---|
| `--rate max` | 203,000 changes | 9.7 | 85% |
| and `--connections 48` | 258,000 | 10.1 | 85% |
| and `--no-lookups` | 279,000 | 10.0 | 83% |
| `--rate 0 --queries max` | 10,100 searches | 6.0 | 49% |
| and `--viewers 64` | 25,100 | 10.3 | 40% |

The loop limits changes: no other thread was above 35%. In a profile on a busy machine, about a third of the loop's time was followers' reading ahead and applying.
Searches were limited by the load itself, which kept 24 in flight on any size of node. With 192 no thread was above 50%, and the next limit was not found.

## Lending a follower's shard to a worker

This is built in `9daa54e7`, and is not in the product. In one quiet pair with 500,000 items and 48 connections, it took 326,000 changes a second against 310,000 for `203c4706`, but 51.5 µs of CPU a change against 39.9. Each loop fell only from 85% to 72%. That commit also gives HTTP a loop for every two cores, and the simulator `--cores`.
A loop for each shard was not built, since the log and the disk stamp are shared, and a leader must apply inside Raft's call.

From four cores on, a follower lends the whole shard to a worker for one entry. The simulator sees no data race, so this is the argument:

- The executor orders the hand-over, and joining a `FutureTask` orders the return.
- The shard's own callbacks and timers go through a loop that puts them off while it is lent.
- Other users on the loop go through methods that first wait for the worker. None keeps a part of the shard between tasks. That was checked by searching the code, and nothing enforces it.
- Applying touches only the shard, two volatile sizes, a counter and the thread-safe store. It asks for a write-back by a task on the loop. A shard that a split still watches is not lent.
- If applying throws, the machine is closed before any task sees the half entry. A lent entry counts as waiting, so the replica cannot serve meanwhile.

With eight cores, 72 simulated seeds of `random`, `ambush` and `split` kept every promise. Four fault runs shared a busy machine, without a rehearsal and with `-XX:ActiveProcessorCount`.
`crash-in-split` and `failing-store` passed with eight cores. `kill-shard-leader` failed with eight, and also with one, where nothing is lent: writes took at least 7 and 10 s to show. The cause is not known. Later, on eight cores of its own and without the loan, that fault passed with one, two and eight reported cores. The slowest write took 1.0, 1.8 and 2.3 s to show.

## The planner

This is in the product. Nodes report their cores. A copy's burden is `load / size + 1`, where size is a node's cores over the median. So equal machines are placed as before, and a small one still gets its first copy.
In the model, with 20 shards, machines of eight cores get 15 or 16 copies and those of two get 4 or 5. The number of shards still ignores cores.
