# reinsert-overtakes-nameless-delete

Status: fixed
Rank: 2

If a new row took an id before the old row's delete had been staged, the new item kept the old one's other groups, such as its approval.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

The insert landed on the live item, and the delete was then overtaken and had no effect. A delete in another partition, or in a dead letter, met the same.

## The fix

An insert under an id that is in use waits until the nameless deletes before it are settled. For the other ways, an insert on a live item remembers the other groups' versions, and the late
delete ends those. The delete and the insert of a change of key have one position in the log, and leave the row alive if the insert is read first.

## The test

`EventsTest.deleteWithAnEmptyOrNullIdFindsItsItemBeforeANewRowTakesTheId`, `PlacesTest.lateDeleteEndsWhatTheNextInsertFound` and `changeOfAKeyLeavesItsRowInEitherOrder`.

## The cost

The source's stream stands still for one reading of a partition at such an insert. A delete that is unread in another partition, or is a letter, ends the old values only when it arrives.
