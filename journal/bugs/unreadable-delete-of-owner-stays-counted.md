# unreadable-delete-of-owner-stays-counted

Status: fixed
Rank: 2

An item stayed in searches without words, though the owner's event that could not be read was its delete.

## Who found it, and how it showed

A tester, a model that wrote none of the code, set `paths.deleted` to a column with the time of a soft delete. `sources check` passed.

## The cause

A pending owner without `hide_when` hides nothing.

## The fix

An owner's event that may be a delete takes a hold, and from level 5 a letter's hold hides the item in every group that decides what is served. The letter advises `serve.until`, and so does `sources check` if the event has a schema.

## The test

`UnreadEventsTest.eventOfTheOwnerThatMayBeADeleteHidesItsItem`, and `SchemaRegistryTest.checkNamesATimeThatIsTakenForTheMarkOfADelete`.

## The cost

An item whose owner has two values at one version is hidden too, where it was pending.
