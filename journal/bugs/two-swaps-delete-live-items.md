# two-swaps-delete-live-items

Status: fixed
Rank: 2

If two tables took turns under the mapped name while Freshet was stopped, reloading the idle one deleted the live items, with what other writers had given them.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

20 of 20 items lost their scores. During the upgrade from 0.3.0 one swap was enough.

## The cause

The fix of [replaced-table-misses-events](replaced-table-misses-events.md) counted an inherited change under any name if its table had been the epoch's, or
if the epoch had recorded no tables.

## The fix

An epoch records the names that it mapped. A change counts while its table had one of them, or after that table was renamed to the name that is mapped now.
For an epoch of 0.3.0 only the present name counts.

## The test

`PostgresUpkeepTest.idleTableThatWasMappedBeforeMayBeReloaded`, and `statementsOnARenamedTableCountUnderBothNames` for the other side.

## The cost

See [passing-name-deletes-live-items](passing-name-deletes-live-items.md).
