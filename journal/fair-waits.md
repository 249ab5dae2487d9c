# Who waits on a busy shard

## The problems

- An update of a column that no field maps gave a parent a new version, and each version was copied to all its items.
- Fan-outs shared their rounds equally, and stopped altogether while live writes were held back. A ban took 30 s or more.
- A shard that a flood had shut was shut for all sources. One with a thousandth of the traffic had 17 to 27% of its requests throttled, and waited up to 14.5 s.

## Equal values

The step that applies a parent's write compares it with the stored value, and lists nothing if they are equal. Comparing at each
item would have kept the log's format, but still walked all the items. An item may now end in an older version of its parent, and three places assumed otherwise:

- A backfill would have read such items again, and hidden them meanwhile. It now compares values.
- An item whose copy was left out waited for the newer version's spread, which never comes. It now asks the parent's shard whether one is under way.
- The feed of records goes on showing the newest version. Otherwise it could show 6 before the spread of 5 arrived, and 5 afterwards.

## Bans

The same step lists a live change that turns a parent from showing to hiding. Going by the value alone would have
given every edit of a banned creator the same right. These changes have rounds of their own, with a window of 16,384 copies a shard. No other size was tried.

A ban of 150,000 of 300,000 items, on three nodes that shared six cores with the senders, on a busy machine. Each figure is one run.
The busy parents are 20, with a mapped counter that changes each second. The flood rewrites texts of 1,500 characters from 24 senders.

| Build | Alone, after a first ban | Beside busy parents | Beside a flood | Slowest other edit in that flood |
|---|---|---|---|---|
| 0.4.0 | 2.2, 2.2 s | Not done in 30 s | Not done in 30 s | 2.9 s |
| Rounds of their own, and light sources | 1.6, 1.4 s | 2.5 s | 17.0 s | 5.0 s |
| Also `RightOfWay` | 1.4 s | 2.3 s | 8.8, 7.7 s | 2.4, 1.4 s |

The wrong guess was that a ban's copies would fill the backlog and so shut the flood out. The likely reason that they do not is that
`LiveWindow` counts changes, so cheap copies widen it for costly texts. Now a shard that was late holds heavy sources back while a large ban runs.
The target of 5 s is still missed beside this flood, and that was not profiled.

Three changes followed. `LiveWindow` counts a change once for each 256 bytes. A ban's round reaches 4,096 items, not 1,024. And a flood that
was refused gives way too, until the ban's copies are in the cut. These runs shared eleven cores with other work.

| Build | Machine's load | Alone, after a first ban | Beside busy parents | Beside a flood |
|---|---|---|---|---|
| Before | about 30 | 1.3 s | 2.7 s | 2.7, 3.2 s |
| All three | about 30 | 0.8 s | 0.9 s | 4.2, 2.4 s |
| The first two | 75 to 120 | 1.1 s | 1.3 s | 19.8, 9.7, 10.0, 7.0 s |
| All three | about 110 | | | 9.1, 4.1 s |

So **no gain beside the flood is shown:** both builds meet the target when they get their cores. Without a flood the gain is probably the
larger rounds', though the later builds also [decode less](decoding-once.md). During a ban, the HTTP threads still spend a seventh of the CPU, mostly on
reading the flood that is refused. Refusing it unread is the next thing to try.

## A slow fan-out shows in replies

A shard proved its cut current while its parents' changes were still spreading, so a reply 8 s behind had no mark. The proof now waits for them.
That alone would let two delays of 5 s add up, since the items' shards date a copy by its arrival. So after a spread that took over 250 ms, the parent's shard
asks them for their cuts until those have the copies (`UnservedCopies`). Finishing the change only then would survive a change of leader, but would hold up tokens and other parents behind one stalled cut.

## Light sources

Each source's bytes in the backlog are counted. While the shard is shut, a write passes if its source stays within an equal part
of half the backlog that went in turn. Two other rules were weighed and not built. A fixed allowance suits only one cost of a change. Letting every source
rise to the average lets a hundred of them multiply the backlog.

The same case now has 0 of 220 requests throttled, and a worst wait of 0.4 s. The flood got 9,300 lines a second, against 9,400 to 11,900 in the runs that found the fault.
