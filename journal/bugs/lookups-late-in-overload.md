# lookups-late-in-overload

Status: fixed
Rank: 3

Under a lasting overload of long texts, acknowledged announcements were served late.

## Who found it, and how it showed

The benchmark showed it. The worst took 16 s, and 9.6 s once the shards had their hard window. It now takes 2.4 s.

## The cause

An announcement is small, and passed. Its value was then throttled like any new write, and lost its turn each time.

## The fix

The values of live debts have a queue of their own, and up to 512 KiB of them may be ahead of the cut while the shard is shut. More take ordinary turns, so that a backlog of debts shuts out no new write.

## The test

`AdmissionTest.owedValuesPassAShutShardUpToTheirShare`, which fails without the fix.

## The cost

A write request has a new field, which 0.5.0 ignores.
