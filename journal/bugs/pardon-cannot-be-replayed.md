# pardon-cannot-be-replayed

Status: fixed
Rank: 3

After `delete_pardons` was set as a dead letter advised, replaying that letter did not lift the ban.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The replay said "1 still cannot be used", and the items stayed hidden. It came with the fix that keeps a deleted parent's ban, and was never released.

## The cause

The PostgreSQL source replayed no letter at all.

## The fix

`Pardons` sends such a letter's removal again at its own version, once the group takes it as a pardon. If the parent has a row again, the letter is
simply done.

## The test

`PostgresWithdrawalTest.deleteOfABanIsReplayedOnceItCountsAsAPardon`.

## The cost

None.
