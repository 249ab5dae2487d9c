# stale-link-shows-former-parent

Status: fixed
Rank: 2

With `serve_stale`, an item showed its former parent's value, and a banned creator's new items were served.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

It lasted for as long as the new parent was owed.

## The cause

A new link kept the old value under its debt, and an owed parent gave no answer.

## The fix

A new link drops the old value. Until the parent is read the item is hidden if the group can hide, whatever `serve_stale` says. An owed
parent answers with its stored value.

## The test

`LinkRulesTest.anItemThatMovesKeepsNothingOfItsFormerParentAndTakesTheStoredValueOfAnOwedOne` and
`RecordBuilderTest.anItemWhoseParentIsUnreadIsHiddenEvenIfItsGroupServesStale`.

## The cost

With `serve_stale` or `required`, an item may now be hidden for some milliseconds after its link changes.
