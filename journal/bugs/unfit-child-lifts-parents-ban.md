# unfit-child-lifts-parents-ban

Status: fixed
Rank: 2

One unfit value in a linking child served a banned parent's item.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. It is the lasting form of [owed-child-lifts-parents-ban](owed-child-lifts-parents-ban.md).

## The cause

An owed child has no values, and so no link.

## The fix

An item is hidden while a list is owed from which a group that can hide is linked or derived.

## The test

`PostgresChildrenTest.itemIsHiddenWhileTheListThatCouldLinkItToABanIsOwed` covers the rule by another trigger.

## The cost

A sound item is hidden until its child is mended.
