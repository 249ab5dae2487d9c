# one-unfit-reply-keeps-searches-closed

Status: fixed
Rank: 2

One unfit reply of a lookup kept a gap open for good.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The reload began again after ten failures for any id.

## The fix

If the lookup answers for another id, up to 100 failing ids of a page become dead letters, and their groups are withheld. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaReloadTest.lookupBringsALostTakedownAndLiftsNone`.

## The cost

Such an item stays pending until its next version, or until its letter is discarded.
