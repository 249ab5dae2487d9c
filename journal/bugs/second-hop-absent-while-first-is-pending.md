# second-hop-absent-while-first-is-pending

Status: fixed
Rank: 2

While a new item's creator had not been read, its network was served as absent and not as pending. A filter such as `{"network.region": {"not": "X"}}` holds for an absent value, so it would let the item through, in a key too.

## Who found it

An independent tester, a model that wrote none of the code, with `faults --workload sight`.

## How it showed

With no fault at all, 92 records in 3,009 reads had the first hop pending and no second hop. That workload's network can hide, so only its moderators saw them. The effect on a filter follows from the rules for absent values.

## The cause

Staging gives a group its cell once its input has a value. `RecordBuilder` made a group follow an owed input only if it had a cell with a value. The same held for a link or a derivation whose input was announced and had never had a value.

## The fix

A second hop without a value is pending while the first is. Once that is read, it stays in the record as an empty cell.

## The test

`RecordBuilderTest.aNewItemsSecondHopIsPendingWhileItsFirstIs`, which failed before, `SecondHopApiTest` and `SightUnderFaultsTest`.

## What went wrong

The first fix made up a pending cell for every kind of dependent group, and dropped it when the input came without a link. An index looks only at changed cells, so it would keep the mark.
The audit then found a wrong record in `crash-in-move`, which this explains.

## What is still open

A first hop or a derived group that has never had a value is absent, and not pending, while its input is announced. Empty cells for those would make the records of 0.4.0's indexes differ from their rows.
