# scan-skips-ban-of-announced-item

Status: fixed
Rank: 2

A scan of the feed skipped the last change of a linked or derived group, such as a ban, if its input was announced during the scan.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. It came with this release's fixes.

## How it showed

A reader was away over a ban and a restart. The items were announced and written during its scan, and 900 of 1,000 never had a notice of the linked group.

## The cause

Such a cell is dated anew when its input becomes owed or is paid, so that search replicas follow. No notice named it, yet the scan left it out as changed.
The same went for a link that was removed.

## The fix

That of [scan-loses-delete-of-reused-id](scan-loses-delete-of-reused-id.md).

## The test

`NoticesTest.aChangeNamesTheLinkedGroupThatItDatesUnlessItsAnswerIsToFollow`

## The cost

An announcement of an input, and its value, each repeat the notice of the groups that follow from it.
