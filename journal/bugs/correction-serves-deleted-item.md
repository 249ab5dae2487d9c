# correction-serves-deleted-item

Status: fixed
Rank: 1

After a corrected import, an item that the stream had deleted was served with the file's older row.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

An import with a mistyped version, a delete at 8 that was `superseded`, and a correction to 7 left the item served for good.

## The cause

A put that lost to a bulk row left its version in the cell's marks. A delete left nothing.

## The fix

A delete that loses to a bulk row is marked too, and the mark outlasts later bulk rows. A correction below it makes the tombstone. It is a rule of the
new edition, so logs of 0.3.0 replay as they did.

The cell has one such mark. If a creation follows the delete and loses as well, the correction leaves the owner group owed at the creation's version,
and the other groups keep their values.

## The test

`TombstonesTest.deleteThatLostToAWrongImportHoldsOnceThatIsCorrected`, and deletes in
`AnyChangesTest.noBulkRowOrCorrectionIsServedBelowAVersionThatTheStreamSent`

## What it cost

A losing delete takes a sequence, once.
