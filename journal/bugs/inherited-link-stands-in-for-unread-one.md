# inherited-link-stands-in-for-unread-one

Status: fixed
Rank: 2

A new item was served while its own first link was announced and unread, if it had inherited a link from the item before it.

## Who found it, and how it showed

`AnyOrderTest` with `-Dhistories=6000`, in 1 of 12,000 histories with a restore. The unread link might have led to a ban. No release had this bug.

## The cause

`RecordBuilder` gives a cell that has only inherited fields a version, in order to serve its times. The cell then no longer looked as if it owed its first value.

## The fix

A cell that owes its first value gets no such version.

## The test

`LateLinesTest.inheritedLinkDoesNotStandInForTheItemsOwnUnreadOne`.

## The cost

None.
