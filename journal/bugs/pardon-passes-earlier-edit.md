# pardon-passes-earlier-edit

Status: fixed
Rank: 3

A creator's pardon overtook the edit that was committed before it, so the former title showed for a moment.

## Who found it, and how it showed

The model that fixed [pardon-overtakes-takedowns](pardon-overtakes-takedowns.md), by reading. A test in commit bccb7b63 showed the order of the writes.

## The cause

The connector could not tell a pardon from any other row of a parent that does not hide. To have each such row wait for all edits would have held bans up under overload.

## The fix

If a batch has such rows while changes of items are under way, `LatePardons` reads those parents. The rows of those that are banned go last, after all earlier batches. The rest of the batch does not wait for those.

It does not cover a ban that is itself still under way, or a delete under `delete_pardons`. An edit that waits among the `HotItems` was [mended later](pardon-passes-waiting-edit.md).

## The test

`PostgresItemsTest.pardonWaitsForAnEarlierEditAndHoldsUpNoBan`.

## The cost

One read of staging for each such batch, of at most 200 ms. It was not timed.
