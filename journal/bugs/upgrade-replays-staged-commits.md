# upgrade-replays-staged-commits

Status: fixed
Rank: 2

After an upgrade from 0.2.0 under load, reads of a PostgreSQL group went back for about four seconds.

## Who found it, and how it showed

A model, with `freshet faults --fault upgrade` from 0.2.0 at seed 7309. An item showed rank 20 before the stop, and rank 15 in 32 replies after it.

## The cause

An epoch of 0.2.0 does not name the server that it has read. That was taken for another server, on which the epoch could have read no commit since the server's start.
So commits that were staged, but not yet confirmed to the slot, came again under the new epoch's number and beat later ones.

## The fix

An epoch that names no server counts as having been on another one only if the system or the timeline differs.
`PostgresUpkeepTest.commitsThatAnEpochWithoutATrailHasStagedKeepTheirOrder` puts a slot back behind staged commits, and checks their versions.
