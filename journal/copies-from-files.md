# New search copies: from a peer's files, and fewer of them

## The problem

On 24 machines one was marked slow, and its shard got a stand-in copy. For the next five minutes the shard's leader and the receiver each spent 0.3 of a core and
250 MB of garbage a second on the scan. Search p99 was 190 ms meanwhile, and 74 ms afterwards, though the compiler also finished in between. Ten minutes later that machine's host had
stopped starving it, and two others were starved instead. Each got a stand-in of its own.

## The bound

A replica of 1.56 million items is 2.2 GB of files. By a rough estimate, moving them costs a second of CPU a gigabyte at each end, and some more for TLS and the tunnel.
A scan reads, encodes and indexes every row, which took about 100 s of CPU at each end.

## How the files are held still

| Way | Outcome |
|---|---|
| Hard links to the files | Wrong here. Log files that come free are written over, in place, so a link does not keep their content. |
| Each part of the index lists the files of a checkpoint | Exact, but every new kind of file must remember to. Not built. |
| **Remove nothing meanwhile, open the checkpoint first, then send whatever the folder holds** | Built. A file that a checkpoint names only grows. The rest is swept when the copy opens, as after a crash. |

So the receiver needs no new logic: it opens a crash image, checks it as it does its own, and catches up as after a restart.

Asking the peers whenever a replica opens empty would have delayed every new cluster and split by a call, or by a timeout. So the first publication decides:
an empty replica that hears of a cut past 100,000 changes asks. It asks once. Files that fail their checks, and a rebuild that an audit asked for, go to staging,
so one peer's fault cannot go round the copies.

## Measured

On 48 machines, beside 40,000 changes and 2,000 searches a second, one node was restarted without its index (one run). It had 2,212 MiB of a peer's files 97 s after its start,
and it rehearsed for the first 60 of those. No search failed. But soon after the copy was opened, one search took 1.6 s and freshness reached 1.2 s, so the run's search p99 was 332 ms.
That node was also its shard's leader again by then, and probably scanned for what its own copy had missed. A node should probably not lead while its copy catches up. We did not time until it served.

## Fewer stand-ins

One slow copy of three now gets none. Searches already avoid it, a stand-in applies every change, and its machine then holds two replicas in a page cache that fits one
(200 to 450 major faults a second, against one on the others). Hubs keep off such shards instead, so two machines still rank for each. Two slow copies still get a stand-in.
This rule was not timed by itself.
