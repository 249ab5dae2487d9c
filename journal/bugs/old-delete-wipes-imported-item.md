# old-delete-wipes-imported-item

Status: fixed
Rank: 1

After an import and a lookup that ran ahead, the stream's old delete wiped the living item's other groups.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

The delete at 4 was `applied` to an item that had been imported at 8.

## The cause

The first fix of [lookup-overtakes-delete](lookup-overtakes-delete.md) took every delete between the announced and the fetched version for one that
ends the stored item. No release had this bug.

## The fix

The delete must be above every version that staging held before the fetch, and staging must have held one. Only what was stored before the fetch is
dropped.

## The test

`FetchesTest.oldDeleteErasesNothingThatMayBeTheLivingItems`

## What it cost

A value that was written between the fetch and the delete stays, though it may be the old item's.

## Wrong guesses and failed attempts

The first fix copied what would have happened in order. That is right only if staging really held the earlier item.
