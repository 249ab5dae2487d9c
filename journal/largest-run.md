# The largest run, and real power cuts

## Does an acknowledged write survive a real power cut?

A killed process leaves its unsynced writes in the page cache, so `freshet faults` cannot show a missing fsync, and the simulator shows it only for the files that go through its own disk.
This takes three machines whose disks drop what was not synced, and one for the load. The same machines rehearse the scripts of the large run.

**It does.** One run of `12c682a6` had 400,000 items, and 4,444 changes, 2,000 bulk rows and 200 searches a second for 330 s. Power was cut three times on all machines at once, and twice on one.
Each node lost its note in `/dev/shm` too, as in a reboot. All 2.2 million writes were acknowledged in the end, every item's final state was right, and none of 5.5 million checked values went back.
After the cuts of all, a change that fell due took under 5 s again after 56, 46 and 43 s.

## Where does a full column's time go?

Profiles of one large machine miss the cost of packets, wake-ups and scarce pages. So the same three machines are loaded with 7.1 million items, and profiled during the load, in the minute after it, and once they are warm.

With `12c682a6` and one shard they loaded 14,000 items a second. Every check of the answers passed. The figures are in hundredths of a core, of which a machine has 200.

| When | What it showed |
|---|---|
| The load | The machine that builds was the limit, with 10 idle. Made-up searches took 31 of it. The others had 84 and 36 idle |
| The next 30 s, with 5,000 searches a second | Nothing was idle. The compiler took 25 to 32, merges up to 19, and staging's reads and compaction 25 to 40. About 71,000 searches were refused in the whole run, and the first changes took 4.6 s |
| Two minutes later | Ranking took about 50, HTTP 27 and the loop 16, with 25,000 switches between threads a second |

**Once, acknowledgements stalled for 2.4 s,** as they had twice [on 24 machines](dense-runs.md#do-the-column-and-the-briefs-size-hold-for-30-minutes). About then one machine ended the compaction of its 5 GB of loaded tables.
I guessed that deleting them held up the log's fsync. But unlinking those tables on the same machines left every fsync under 10 ms, though it took 0.5 to 0.8 s itself.
I then guessed that RocksDB left the deleting to a reader. A small program showed no read over 12 ms in three runs.

`ColdRows` keeps each table open, so it is the last to close them, and the blocks are freed in that call. It did so at the lowest priority, while it held the lock that every cold read takes.
It now closes them outside the lock, which `ColdRowsTest` holds. That this was the stall is an inference, since no stack was taken during it.

## Does a full folder of 0.4.0 migrate on a small machine?

That was only run on a large one, where neither disk nor memory ran out. So 0.4.0 loads 5 million items on three small machines, and they are then started with this release and killed midway.
Two more columns beside them try the mends that the profiles led to.

**It does.** Only one column ran beside it. All three nodes of 0.4.0 were killed with 6 to 8 GB of disk free, started with `a5fe54cc`, and killed again 75 s later.
Every search copy had caught up 10.6 minutes after the first start. The count of items was the same, 98,041 sampled items were right, and 14 GB were free.

| The column of one shard, offered 5,000 searches a second | Refused | Search p99 | Freshness p99; worst |
|---|---|---|---|
| `28acea5e`, the 240 s after its load of 15,079 items a second | 71,677 | 604 ms | 1.5 s; 4.3 s |
| The next 150 s | None | 47 ms | 137 ms; 383 ms |
| `a5fe54cc`, the 330 s after a kill of all, with one node killed again | 39,743 | 11.8 s, since the load fell behind | 2.1 s; 4.3 s |
| 45 s more, after nine idle minutes, with a profiler attached | None | 559 ms | 477 ms; 626 ms |

The killed node took requests after 44 s, and had most of its share after about 67 s.

## Do the tails hold when a search waits for many dense shards?

No smaller run can say. The real size is 900 million items on 384 machines, and two things stand against running it.

- It was to start only once a column holds, and a column still refuses searches just after its load.
- A run may take 300 core-hours, which is 20 minutes of 384 machines and their load. Starting them takes about five, and the slowest shard's load probably 13.

So this is half of it: 450 million items on 192 machines. Each shard has the real size, all the searches, and its true share of the changes and of the import.

**The load ended, and the question has no answer.** The machine that drove the run was shut down seconds after the searches began, and the fleet's files and logs went with the fleet.
These figures of `1bf501b5` were noted while it ran. No item's final state was checked, and no fault was tried.

| | |
|---|---|
| From the nodes' start to a healthy cluster | 41 s |
| The load's first minutes, from eight machines of four cores | 800,000 to 900,000 items a second |
| Until the slowest shard had acknowledged its last item; `status` counted all 450 million | About 13 minutes |
| Until `bench` stopped waiting for the copies | 17.6 minutes |

**It found a fault.** Up to 13 slow staging followers fell behind their leaders' logs, and copied the whole store. Nine had still not caught up five minutes after the load.
On one of them a second rehearsal had begun just before, and ran for 121 s.

## Does a column hold for 30 minutes now?

The last two rows of the column's table above were bad, and two of that build's changes were then taken out. Whether that was enough has not been seen, and only machines that really have 8 GiB can say.
So two columns run side by side, one with the default three shards and one with a single shard.

**It does not.** Each run of `54fc9b70` began when its load of 7.1 million items ended, and was offered 5,000 searches a second. Every check of the answers passed.

| Shards | Load, items a second | Searches answered a second; failed in all | Search p99 | Freshness p99; worst | Bulk rows a second | Machines' CPU over the searches |
|---|---|---|---|---|---|---|
| 3 | 14,531 | 4,178; 1,088,720 | 76 s, since the load fell behind | 657 ms; 7.3 s, and over 5 s only in the first 4 s | 2,000 | 1,220 µs |
| 1 | 11,944 | 4,931; 78,928 | 7.3 s, from a backlog in the last two minutes. The median was 148 ms | 1,224 ms; 2.8 s | 1,403 | 1,037 µs |

Six cores give 1,200 µs for each of 5,000 searches, so these machines had nothing to spare.

## Do slow followers come back, and does a fleet now bear its faults?

The mend for the followers, and [those for searches in a fault](searches-in-a-fault.md), have run only on one machine and in the simulator. Both faults came from machines of uneven speed.
The brief's size, 50 million items on 24 machines, is the smallest fleet that showed the second.

**The followers [came back](slow-followers.md).** `b4c6f819` loaded about 62,500 items a second. For the next 15 minutes it answered all 3,000 searches a second, beside 20,000 changes and 11,200 bulk rows, on 28 of 48 cores.
Search p99 was 139 ms, and freshness p99 about 320 ms and 649 ms at worst. Every check passed.
The run with faults was lost, since the machine that drove it was shut down again.

## The half size again

The question of the tails is still open, and so are the faults of a fleet, since that run on 24 machines was also cut off. One run of 450 million items on 192 machines answers both.
It has a fixed script, which six machines rehearse first, and ends by itself within 40 minutes.

**The answers were right, and the tails do not hold.** The build was `96e0c8c8`, with 64 shards and eight load machines. The run took 204 core-hours with its rehearsal.

| The load | |
|---|---|
| From the nodes' start to a healthy cluster | 35 s |
| The first eight minutes | About 800,000 items a second |
| Until the slowest shard's last item | About 12.5 minutes |
| Until every copy had caught up | 14.9 minutes, which is 505,000 items a second |
| Least free disk afterwards | 10 GB |

Traffic began 30 s later, with 40,000 changes and 5,000 searches a second, and 111,000 bulk rows offered. In its first minute, which was not timed, 12,277 searches were refused. The next three minutes:

| | Must at full size | Measured |
|---|---|---|
| Searches that failed | None | None of 901,160 |
| Search median; p99; slowest | p99 150 ms | 182 ms; **563 ms**; 1.4 s |
| Freshness of the worst source: median; p99; worst | p99 500 ms | 358 ms; **1,134 ms**; 1.7 s |
| From the acknowledgement until searchable, p99 | | 339 ms |
| Bulk rows a second | 111,000 | **87,600**, so this half of the import would take 19 minutes |
| Busy cores | | 163 of 384 |
| All of that CPU over the searches | 72 ms for 128 shards | 33 ms for 64 |

**I expected the fleet to run out of CPU, as a lone column does, and it did not.** The median machine was 46% busy, and only two were over 70%, at 78 and 91%.
Hardly any page was read from the disk. Most of a change's delay came before its acknowledgement, whose p99 was 797 ms: a batch waits for its slowest shard, as a search does.
The hosts took 3% of the median machine's time, and up to 25% of others'. I did not find out whether that, the two busy machines or pauses set the tail, since no profile was taken.
Both busy machines may still have been compacting: one had been among the last to catch up, and the other took its leadership back only after this run.
The compiler is a further suspect. [A fleet with few items](wide-runs.md#what-do-relays-and-fewer-rounds-save) had 499 ms in its second minute, and 155 ms two minutes later, so three minutes were too short to show a settled fleet.

Then came 290 s with faults. I had fixed their rate at 3,000 searches a second beforehand, in case 5,000 overloaded the fleet, so **these rows had less than the full traffic**.

| | Must | Worst freshness | Slowest search |
|---|---|---|---|
| The 45 s before any fault | | 522 ms | 436 ms |
| One machine frozen for 20 s | 1 s; 500 ms | 915 ms | **559 ms** |
| A zone of 64 frozen for 20 s | 3 s; 1.5 s | **3.6 s** | **2.9 s** |
| All 192 killed, and started at once | 60 s | Under 5 s again after **68 s** | Refusals ended after about 85 s |

234,480 searches failed, and the nodes' logs show refusals only after the kill. The restarted fleet did not collapse.
Over both runs 59 million writes were accepted, none of 6.3 million checked values went back, and 16,000 sampled items had the right final state after each.

## The brief's size for 30 minutes, with faults

The half size had no time for a killed or an emptied machine, which is where searches were refused. So 24 machines run those, and the other faults, at their full traffic.

One run of `276c9cca` loaded 69,000 items a second. It then had 20,000 changes, 11,200 bulk rows and 3,000 searches a second. All 57 million writes were accepted, and every check of the answers passed.

**Without faults it holds.** In its first minute, which was not timed, 1,576 searches were refused. In the next 17 minutes none failed, their p99 was 93 ms, and freshness p99 was 234 ms and 833 ms at worst. 23 of the 48 cores were busy.
The last 13 minutes had these faults. The refusals are counted from the nodes' logs.

| Fault | Worst freshness | Slowest search | Searches refused | Then |
|---|---|---|---|---|
| One machine frozen for 20 s | 322 ms | 313 ms | None | |
| A zone frozen for 20 s | 1.4 s | **1.8 s** | About 1,900 | |
| One node killed, and started at once | 718 ms | 345 ms | None | It was ready within 39 s, and ranked as many batches as before from then on |
| One node emptied | 1.3 s | 2.1 s | About 3,500, in the 20 s after it began to take requests | Its search copy was current after 188 s. **Its staging copy was not after 310 s,** when the next fault came |
| All killed | 75 s | 8.4 s | 249,003 failed in the whole run | Changes took under 5 s again after **72 s**, and refusals ended after about 100 s |

**The mends for searches in a fault helped.** A lost machine no longer refused searches, though these machines also had more to spare than the earlier ones.
The emptied node's disk went on filling at about 25 MB a second until the last fault, so its copy was probably slow and not stuck. It was a voter again 377 s after it had been emptied.
It takes requests after a minute whether or not its search copy is there, and the refusals came just then.
