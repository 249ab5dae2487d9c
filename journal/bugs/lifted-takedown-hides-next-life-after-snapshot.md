# lifted-takedown-hides-next-life-after-snapshot

Status: fixed
Rank: 2

An item stayed hidden for good by its predecessor's takedown, though the database had deleted that row.

## Who found it, and how it showed

`DebeziumTrial` with all faults: seed 7 on PostgreSQL, after a move and a blocking snapshot. Seed 8 on MySQL lost an item of the same history after a failover.

## The cause

A snapshot brought the next life's row while the takedown was stored. That was set aside until a higher version, and the row's position was lower. The takedown's delete came next, and lost to the snapshot.

## The fix

Where positions are the versions, a row of the same table sets nothing aside (`QuotedLives.replacesItsOwnRow`). It begins at `upgrade finish`.

## The test

`DebeziumSnapshotsTest.nextLifesRowLiftsItsTablesTakedownAtALowerPosition`

## The cost

None.
