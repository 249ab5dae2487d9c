# keyless-childs-update-lifts-parents-ban

Status: fixed
Rank: 1

An update of a child without a key served a banned parent's item for a moment. No release had this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. 65 searches served it, over 20 updates.

## The cause

The old row was removed beside the debt, so the owed list had no link.

## The fix

An item is hidden while a list is owed from which a group that can hide is linked or derived. Until `upgrade finish`, such a list gets no removal beside a debt.

## The test

`PostgresChildrenTest.itemIsHiddenWhileTheListThatCouldLinkItToABanIsOwed`.

## The cost

A sound item is hidden for that time too.
