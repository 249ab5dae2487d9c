# owners-new-hiding-field-is-unmarked

Status: fixed
Rank: 2

After a Debezium owner with `database` got a new field with `hide_when`, its soft-deleted rows stayed served, and no reply named the source until the comparison had confirmed a difference.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. The row was served unmarked for 10 seconds after `config apply` had returned. Kafka Connect's default of one commit a minute can make that longer.

## The cause

A first read is awaited only for groups other than the owner. The new field started a comparison, but opened no gap.

## The fix

A source whose hiding fields change is named until it has been compared, as a new one is. Searches go on, since those items were served before.

## The test

`ComparisonTest.ownersNewFieldThatHidesNamesItsSourceBeforeAnyDifferenceCounts`.

## The cost

One more comparison of all fields after such a change. An owner without `database` is as before.
