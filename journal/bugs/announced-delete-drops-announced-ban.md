# announced-delete-drops-announced-ban

Status: fixed
Rank: 1

A ban or a takedown that was announced and never read was lost when its row's delete followed, in every ordinary order of events.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [parents-delete-drops-announced-ban](parents-delete-drops-announced-ban.md).

## The cause

Nothing remembered an unread version once the delete's own announcement had raised the debt. A quick lookup staged the delete in place of the announcement. A 404 asked only for dead letters, and an announcement that came after the delete just lost.

## The fix

In a looked-up group that can hide, a cell marks the highest unread version below its debt. A parent's delete and any withdrawal ask `Cell.owesBelow`, and leave the group owed if so. The quick lookup stages the announcement if the delete is above it. A parent's late announcement is owed too.

An announcement that first arrives after a 404 at a higher version was [mended later](404-ends-deleted-items-unread-embargo.md).

## The test

`KeptToHideTest.rowThatIsGoneEndsNoDebtOfAnEarlierVersion` and `LookupLivesTest.quickLookupLeavesAnAnnouncementThatADeleteHasOvertaken`.

## The cost

One more mark. A harmless edit that is deleted before it is read hides its items until the row is written again.
