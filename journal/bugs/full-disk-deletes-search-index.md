# full-disk-deletes-search-index

Status: fixed
Rank: 1

A full disk made a search replica delete its sound index, so a node with the only copy stopped serving reads.

## Who found it

An independent tester, a model that wrote none of the code. It was also found as `full-disk-drops-search-index`.

## How it showed

Seconds after the disk filled, every search got 503 until there was room for a whole rebuild.

## The cause

`SearchReplica` took any exception of the index for damage.

## The fix

`Shortage` tells a lack of space or of file handles from damage. The replica then keeps its views and files, takes no generation, and opens
again from its checkpoint once 64 MiB are free. The pause between attempts doubles, up to a minute.

## The test

`ShortageTest`.

## The cost

While an only copy opens again and catches up, its shard's queries wait.
