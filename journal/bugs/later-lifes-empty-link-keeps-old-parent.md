# later-lifes-empty-link-keeps-old-parent

Status: fixed
Rank: 2

If two lives' rows of a group came before the owner's, and the later one had no link, the item kept the earlier one's parent.

## Who found it, and how it showed

The fixer of [late-expiry-of-older-life-is-dropped](late-expiry-of-older-life-is-dropped.md), a model, by that bug's test of the rules. It was not shown on real nodes.

## The cause

A life's first value is decided on an empty cell, so an empty link or input looked unchanged.

## The fix

`QuotedLives` also compares the value with the one that it replaces.

## The test

`KeptToHideTest.timesAndLinksOfEarlierLivesGiveOneRecordInAnyOrder`, which fails without the fix.

## The cost

None. By reading, the old parent still stays if the later life's value was announced first.
