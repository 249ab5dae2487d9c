# scan-loses-delete-of-reused-id

Status: fixed
Rank: 2

If a deleted id was used again during a scan of the feed, its reader heard neither of the delete nor of the values that ended with it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 has it too.

## How it showed

A reader was away over 1,000 deletes and a restart. The ids were created again after the scan's first page, and 900 of them looked like edits.

## The cause

A scan [leaves out each cell that was dated after it began](feed-notices-out-of-order.md), and counts on that change's notices. A creation dates every cell, but named only the values that it inherited.

## The fix

A change names every other cell that it dates, unless that has just become owed and so gets a notice of its own (`Rows.alsoNoticed`).

## The test

`NoticesTest.aCreationNamesTheTakedownThatItInheritsAndTheValuesThatEnded`

## The cost

A reader that did hear of the delete gets the last notice of each ended value once more, with the creation.

## What was set aside

Letting a scan give ended values whatever their date. One that was written and ended during the scan would come before its own earlier notices.
