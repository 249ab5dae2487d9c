# inferred-absence-lifts-ban

Status: fixed
Rank: 1

A lookup's "not found", or a truncation, for the group with the link lifted the creator's ban.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The hidden item was served, with an empty creator.

## The cause

A withdrawal kept a value only if that value itself hid the item. It emptied the link, and the inputs of a classifier.

## The fix

A withdrawal keeps the fields from which a group is linked or derived that hides the item, or is owed and could. It drops the others. A later
withdrawal drops the rest once the ban has ended. PostgreSQL's sweep counts such a row as a takedown, and pauses. It is a rule of the new edition, so
logs of 0.3.0 replay as they did.

## The test

`AbsencesTest.withdrawalKeepsTheLinkToABannedParentForAsLongAsTheBan`, `withdrawalKeepsTheInputsOfAVerdictThatHidesOrIsOwed`

## What it cost

A later ban of the former parent still hides the item, until the group is written again.

## Wrong guesses and failed attempts

Keeping the whole value, as was suggested, would serve all of a vanished row once the ban ends.
