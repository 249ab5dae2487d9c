# rollback-of-field-loses-debezium-takedown

Status: fixed
Rank: 1

After a field's rollback, Debezium's takedown was a dead letter that could not be replayed, and the old value was served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with an update of only the removed column.

## The cause

Without the field, the update equalled the snapshot's row and confirmed it. The cell took the update's place and kept the removed field's old value, so the second reading conflicted.

## The fix

A cell that is confirmed keeps only what the confirming sender knew, as any other write does. The second reading then fills the field.

## The test

`RemovedFieldTest`.

## The cost

In a group that has lost a field, a confirming event rewrites the value.
