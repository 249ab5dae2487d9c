# edits-fill-all-disks-for-good

Status: fixed
Rank: 1

Edits that made no item larger filled all disks, and no write or takedown passed again.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it before 0.6.0 was released. Three nodes had 330 MiB free each, and a third of the items got one edit. The idle cluster then wrote 1.5 MB a second on each node until no byte was left.

## The cause

`LogCleaner` copied without looking at the disk. The files that it emptied waited for the cut's view to close, and a shard without changes never replaced that view.
Nothing throttled edits for disk, so they ran on to the mark at which the log refused everything, takedowns too.

## The fix

A quiet index asks for a new view when files wait on the present one, and on a short disk it takes the checkpoint that frees them sooner. The cleaner asks `DiskRoom` before each file.
Edits are `throttled` under 256 MiB, from level 4 on, by the same count of replicas as new items. An entry with a takedown or a delete is taken down to 80 MiB.
In the tester's case the edits now stop at 210 MiB, two idle minutes bring that to 245 MiB, and the takedown passes.

## The test

`ShortDiskTest.anIdleIndexFreesWhatItHasCleaned` and `cleaningWaitsForRoom`, `RoomTest.spentDisksStopEditsOnlyOnceTheRestAreNoMajority` and `aTakedownPassesWhereTheLogTakesNoOrdinaryEntry`, and `ResourceWatchTest`.

## The cost

Edits stop 128 MiB sooner, and with them new values and most takedowns of unknown ids. Under 144 MiB a log keeps the garbage of its partly live files until there is room.
