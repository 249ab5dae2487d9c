# required-row-gone-still-served

Status: fixed
Rank: 1

A required group whose row was gone counted as having a value, so items with no approval were served. Also found as `required-link-serves-without-parent`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

After an approval's row was deleted, the item was served with `approval: {}`. So was a new upload under a reused id, and an item whose required parent
was never written.

## The cause

A missing row was staged as an empty value, and `required` asked only for a version.

## The fix

Sources send a removal, a new kind of change that marks the cell. A linked cell is marked if it has no parent, or that has no row. `required` takes
neither that mark nor a withdrawal as a value. Sweeps and audits no longer skip the empty cells of a required group, so the first sweep after the
upgrade marks what 0.3.0 emptied, and a removal that is read again gains its mark.

## The test

`RecordBuilderTest.rowThatIsGoneIsNoValueForARequiredGroup`, `requiredLinkNeedsItsParentAlsoInARowOfAnEarlierRelease`,
`AbsencesTest.removalIsNoValueAlsoForTheNextItem`, `PostgresWithdrawalTest.requiredGroupHasNoRowAfterADeleteOrATruncation`

## What it cost

Three bytes in a removed cell. Removals of one item keep their order in a connector, as deletes do. A required group that a Kafka source or a lookup
emptied under 0.3.0 counts as a value until that event is read again.

## Wrong guesses and failed attempts

Taking an empty value for none needs no mark, but would hide every item whose approval has only null columns.
