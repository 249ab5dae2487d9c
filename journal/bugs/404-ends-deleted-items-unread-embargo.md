# 404-ends-deleted-items-unread-embargo

Status: fixed
Rank: 2

A lookup's 404 and a delete together ended an unread embargo.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on a real node. Version 2, an embargo, was announced while the lookup was away. Then, in either order, the lookup answered 404 at 3, and the item was deleted and created again. It was served by the time of version 1.

Testers also saw that an announcement of 2 after a 404 at 3 hid nothing, and that a harmless value of 2 after it left the item hidden.

## The cause

A delete took the debt that a 404 leaves for a connector's hold, and dropped it. A debt that a delete had left was paid by any 404, and forgotten under a higher announcement. A 404 did not keep the version of the last value, so it could not tell a late change from a resend.

## The fix

Living and left debts both ask `Absences.skipsUnread`, and keep the highest unread version. A 404 in a looked-up group that is judged notes its last value's version, as a parent's delete does. Late announcements and values then take that delete's path.

## The test

`KeptToHideTest.rowThatIsGoneEndsNoDebtOfAnEarlierVersion`, with twenty more orders of events.

## The cost

One more version in such a cell. A late announcement below a 404 now hides its item until that value or a higher one is written, as an early one does. A withdrawal that an earlier release stored has no such version, so late changes still lose to it.
