# lost-tail-drops-later-deletes

Status: fixed
Rank: 1

After a broker had lost the end of a partition, deletes at the offsets that it used again were dropped in silence. Release 0.3.0 did not have this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

A place took an offset to be used once, so the new delete seemed to lie before its item's creation.

## The fix

A place has its record's leader epoch, and offsets order two events only if the epochs do not disagree. The database's time and position outweigh offsets. [places.md](../places.md) has the options.

## The test

`OffsetsTest.deleteAtAnOffsetThatTheBrokerHadLostDeletes`, `PlacesTest.offsetThatIsUsedAgainIsNotOvertakenByTheLostEvents` and `databasesOrderOutweighsOffsets`.

## The cost

About 5 bytes a place. A dead letter of a lost event has no order against later events at lower offsets, so versions decide its replay.
