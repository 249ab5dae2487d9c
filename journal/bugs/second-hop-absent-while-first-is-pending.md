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

A group without a value is pending too while its input is. An index counts the end of that wait as a change of the group.

## The test

`RecordBuilderTest.soItIsBeforeItsFirstValue` and `aNewItemsSecondHopIsPendingWhileItsFirstIs`, which failed before, `SecondHopApiTest` and `SightUnderFaultsTest`.

## What went wrong

The first fix left the index alone. That looks only at changed cells, so it would have kept the mark when the input came without a link.
With that fix, the audit once found a wrong record of a withdrawn item, in `crash-in-move`.
Dropping only the mark was not enough: `SecondHopApiTest` then got the same finding, for a reused id whose record was packed during the wait.

## The cost

A record that an earlier release built in this state lacks the mark until its input changes or the audit mends it.
