# hidden-row-flashes

Status: fixed
Rank: 2

A row that was inserted as hidden was served for a moment, if its table fed the hiding group apart from the owner.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A third of 300 drafts were returned by a search.

## The cause

The creation was durable and searchable before the row's other groups were sent. A snapshot copied the owner first too, and a DELETE could empty the
hiding group before the item went.

## The fix

No item is served without its owner group, so that now comes last and goes first. `HeldChanges` keeps a transaction's creations until its commit,
the owner's deletes precede the other groups' removals, and a snapshot copies the owner's table last.

## The test

`PostgresItemsTest.hidingGroupComesBeforeTheOwnerInTheLog`, `hidingGroupComesBeforeTheOwnerInTheSnapshot` and
`itemIsDeletedBeforeItsTakedownIsRemoved`.

## The cost

A first snapshot serves no item until the source's other tables are copied.

## What remains

During a first snapshot, an item that is edited is served at once, perhaps before its row in a second table has been copied. `required: true` on that
group holds it back.
