# late-delete-ends-later-takedowns-hold

Status: fixed
Rank: 2

If Debezium's delete of an earlier row was read after a later row's garbled takedown, and the rows' versions start again, the item was served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The script writes the events. The takedown's letter was still listed.

## The cause

It came with the fix of [reinserted-letter-outlasts-delete](reinserted-letter-outlasts-delete.md). `RepeatedDeletes` ended whatever hold the cell had. A cell keeps no place for a letter, so its guard did not see the later row.

## The fix

The item's letters are read again. The hold ends only if one of them has its stamp, and the database's log puts all of them before the delete.
The letter with the stamp is not enough, since a later letter at a lower version leaves the hold as it is.

## The test

`ReplayTest.lateDeleteEndsNoHoldOfALaterRow`.

## The cost

Letters have no index by item, so such a delete makes the stream wait while the source's letters are listed. If they are over 2,000 or 8 MiB, or another source
writes the group too, the hold stays until its letter is discarded.
