# import-overtakes-delete

Status: fixed
Rank: 2

An import brought a reused id's new row before the stream's delete, so the new item kept all the old item's values.

## Who found it

An independent tester, a model that wrote none of the code. Its script and description were lost, so the case was rebuilt from its name.

## How it showed

On a real node: an item at 4 with a transcript, a link and views; `freshet import` at 7; then a delete at 6 and a creation at 7. The new item was served
with the old transcript, speaker and views. Without the import it was clean.

## The cause

A delete that lost to a bulk row ended nothing. The fix of [lookup-overtakes-delete](lookup-overtakes-delete.md) had left that out, because after a first import
the old deletes of a stream must erase nothing. The audit's repair had the same gap.

## The fix

`Inheritance`. An owner's value from a bulk row, a lookup or the audit remembers, for each other group, the version that it held, and the owner's version at which
it was first seen to hold it. A delete above that owner's version ends the group's value, with what is derived from it or linked by it. The stream's own value
ends the memory. A first value remembers nothing, so a first import is safe.

It replaces the lookup's own rule, which compared sequences. A split or a restore renumbers those, and that rule then also erased what had come after the fetch.

## The test

`InheritanceTest`. `FetchesTest.oldDeleteErasesNothingThatMayBeTheLivingItems` was cut in two: its second half had staging hold version 3, then an import at 8, and
expected a delete at 4 to end nothing, which is this bug. It now starts from the import.

## What it cost

While an owner's value is such a one, and has replaced another, its cell has two more versions for each other group that has a value and cannot hide. Backups carry them.

## What stays in doubt

A value that was written between the import and the delete stays, though it may be the old item's. So does a bulk row whose version lies between the delete's and
the owner's: an export is loaded group by group, perhaps with the owner last.

## A wrong guess

The owner's cell at first lost its mark as fetched, which this rule does not need. `Places` does: it took a later event with a lower version for a row made anew
(`PlacesTest.ownersValueThatWasFetchedAheadOfItsStreamStays`).

## What was weighed

One pair of the earlier version and the import's sequence fails behind two imports, and across a split. A stamp on each other cell would resend its value to search.
