# reinserted-letter-outlasts-delete

Status: fixed
Rank: 3

If a row was deleted, inserted again as a dead letter with no higher version, and deleted again, its group stayed pending, and its item hidden if the group can hide.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes, with events that a script wrote.

## The cause

The second delete had no higher version than the first, so it changed nothing. It neither ended the letter's hold nor left its place, which overtakes the letter in a replay.

## The fix

If such a delete loses to a removal that the database made earlier, and a letter holds the group, it is sent again as the replay that ends that hold (`RepeatedDeletes`).
It needs [every letter of the item to be earlier](late-delete-ends-later-takedowns-hold.md), and a log position, since a copy of the first delete must end nothing. A parent's group is left out unless its deletes are pardons.

## The test

`ReplayTest.deleteEndsTheHoldOfARowThatWasInsertedAgain`.

## The cost

A read of the row for each of Debezium's deletes outside the owner group that changes nothing, as when a topic is read again.
