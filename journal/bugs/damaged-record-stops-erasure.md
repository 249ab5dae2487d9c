# damaged-record-stops-erasure

Status: fixed
Rank: 2

One damaged record stopped erasure on every node.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. The node copied its index up to the damage every ten seconds, and `status` was healthy.

## The cause

The copy read the original's records in a way that never marked the original as failed. The other replicas waited for its turn.

## The fix

Such a read now fails the index, which is then rebuilt. A replica that cannot go on holds up no other, `left` gives its real reason, and `status` is unhealthy. The mark of a clean index also has a check now.

## The test

`CleaningTest`.

## The cost

`status` makes one more call to each node.
