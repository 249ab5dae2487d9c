# early-row-on-tombstone-notices-owner

Status: fixed
Rank: 2

A row that met a tombstone gave the owner group a notice at that row's version, so the owner's notices went back and a follower of the feed missed the new item.

## Who found it, and how it showed

A tester, a model, recorded it 1,071 times in four histories on real nodes. A harmless line of an ended life made a notice of its own group go back too.

## The cause

`Shard.keep` named the owner group whenever the row was deleted, but passed the version of the decision.

## The fix

A tombstone's notice has the tombstone's version. A line of an ended life no longer leaves a notice that a later one undercuts.

## The test

`LateLinesTest.earlyLineOnATombstoneGivesTheOwnerNoNoticeAtItsVersion` and `harmlessLineOfAnEndedLifeMakesNoNoticeThatALaterOneUndercuts`, which fail under the rules of 0.6.0. `AnyOrderTest` checks the notices of every history.

## The cost

None.
