# delete-lifts-owed-ban

Status: fixed
Rank: 1

A ban that was a dead letter, or came late, was lifted when the parent's row was deleted.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

All 20 items were served, with no letter about it.

## The cause

A removal looked only at the stored value, and its version ended the debt.

## The fix

A parent that is owed when it is deleted stays owed, unless a lookup has answered for it, and the source makes a letter. A removed parent remembers
the version of its last value, and a later one that arrives after the removal still decides about the ban.

## The test

`AbsencesTest.banThatIsOwedOrComesLateOutlastsItsParentToo`

## What it cost

The items of a harmless parent that was deleted while it was a dead letter stay hidden until it is written again.
