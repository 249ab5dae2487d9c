# late-children-depend-on-order

Status: fixed
Rank: 2

Late lines of a deleted item's children bound the next item by their order of arrival, so a ban was missed or a lifted one stayed.

## Who found it, and how it showed

A tester, a model, saw it in 37 of about 1,900 shuffles. `AnyOrderTest` shrank it to three lines.

## The cause

The kept children shared one floor. A line for one child made an older line for another child lose, and an older line could replace a child whose harmless link had been dropped.

## The fix

Under [rising cells](../rising-cells.md), each child's highest write is kept by its key, and a harmless link keeps its place in the order.

## The test

`LateLinesTest.lateChildsBanBindsBesideAnotherChild` and `olderLineOfAChildDoesNotReplaceItsNewerOne`, which fail under the rules of 0.6.0.

## The cost

A tombstone keeps the keys of such children until erasure reaches it.
