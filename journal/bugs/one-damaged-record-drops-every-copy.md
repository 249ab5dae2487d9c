# one-damaged-record-drops-every-copy

Status: fixed
Rank: 2

One damaged byte was copied to every search replica, and one search then dropped them all.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. No search of the shard was answered for 7 to 20 s.

## The cause

Files of records have a checksum only for each entry, and nothing looked at those in a copy.

## The fix

`EntryCheck` checks each entry at both ends of a copy. The sender's index fails, and is rebuilt. The receiver's check covers senders of 0.5.0.

## The test

`IndexRecoveryTest` flips a bit at seeded places.

## The cost

Each copied byte of records is summed twice. That was not measured.
