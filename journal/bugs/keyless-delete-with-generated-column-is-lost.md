# keyless-delete-with-generated-column-is-lost

Status: open
Rank: 3

A block without a key, with a mapped generated column, stands if it is deleted before a new snapshot has reached it. Release 0.5.0 was right.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. The item stayed hidden, and the source asked. `sources resume` lifts the block.

## The cause

The log lacks one of the values that name the row, and a payment spares children below the floor.

## The fix

None yet. The next step is to have the reader match the staged children by the values that the log gives.

## The test

The tester's script.

## The cost

None.
