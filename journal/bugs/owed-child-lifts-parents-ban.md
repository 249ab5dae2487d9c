# owed-child-lifts-parents-ban

Status: fixed
Rank: 2

A child that had to be read again lost its link, so a banned parent's item was served. Release 0.5.0 has this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. Up to 80 searches served it, over 20 updates in savepoints.

## The cause

An owed child has no values.

## The fix

An item is hidden while a list is owed from which a group that can hide is linked or derived.

## The test

`PostgresChildrenTest.itemIsHiddenWhileTheListThatCouldLinkItToABanIsOwed`. It covers the rule by another trigger.

## The cost

A sound item is hidden for that time too.
