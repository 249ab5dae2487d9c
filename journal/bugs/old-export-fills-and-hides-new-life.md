# old-export-fills-and-hides-new-life

Status: fixed
Rank: 2

An earlier life's row, answered `superseded`, gave the living item its times, or a link by which a later ban hid it. No release had it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Remnants` took any losing value for the last word, and kept each of its links.

## The fix

A losing value makes no remnant on a living item, and brings no new link on a tombstone.

## The test

`KeptToHideTest.harmlessLinkOfAnEarlierLifeLeavesNothingOnALivingItem`

## The cost

An earlier life's embargo bound the next item only if it arrived first. [That bug's fix](late-expiry-of-older-life-is-dropped.md) has replaced this one: the times count in any order, and a harmless link goes once its parent is read.
