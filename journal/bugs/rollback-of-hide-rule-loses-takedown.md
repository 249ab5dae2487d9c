# rollback-of-hide-rule-loses-takedown

Status: fixed
Rank: 2

A takedown was erased if its item was deleted while the group's `hide_when` was missing, though the change was rolled back.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The id's next item was served, and the takedown was `superseded` by its own floor.

## The cause

A tombstone looked at the previous configuration only for groups that had been removed whole.

## The fix

A tombstone, a creation and a withdrawal also keep a value that the previous configuration hides by. It is a rule of the new edition, so logs of 0.3.0
replay as they did.

## The test

`AbsencesTest.takedownOutlastsADeleteWhileItsRuleIsAway`

## What it cost

Until the next change of configuration, a new item shows such a value of its id's last one.
