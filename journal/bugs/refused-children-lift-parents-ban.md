# refused-children-lift-parents-ban

Status: fixed
Rank: 2

Replacing children with too many served a banned parent's item. No release had this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. It was still served after 15 s.

## The cause

The removals of the refused change left the owed list without its link.

## The fix

An item is hidden while a list is owed from which a group that can hide is linked or derived.

## The test

`PostgresChildrenTest.itemIsHiddenWhileTheListThatCouldLinkItToABanIsOwed`. It covers the rule by another trigger.

## The cost

A sound item is hidden for that time too.
