# slot-creation-never-times-out

Status: fixed
Rank: 3

If the server vanished while a slot was made, the connector waited for hours.

## Who found it

A model that checked the connector against its driver's source.

## How it showed

Behind a relay that fell silent, the source stayed at "creating a slot".

## The cause

A new slot waits for the users' transactions, so that connection has no timeout.

## The fix

A second connection checks every 3 s that the server answers and still has the first one.

## The test

`PostgresUpkeepTest.serverThatVanishesWhileASlotIsMadeIsNoticed`.

## The cost

None.
