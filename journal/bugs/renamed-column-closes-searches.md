# renamed-column-closes-searches

Status: fixed
Rank: 3

Renaming a PostgreSQL column that hides nothing closed all searches until its table had been read again.

## Who found it

A model that tried the product as a video platform would. Searches failed for 50 s with 250,000 rows.

## The cause

Every broken table opened a gap of the kind that may stand for a lost takedown. But if only a field's column or a right is missing, the log still names each row. Deletes count, and changed rows turn pending.

## The fix

Such a table opens a gap that only marks replies. It becomes a loss, and closes searches, as soon as the table is truncated, rewritten, replaced or no longer logged.
A missing column that can hide still closes them. So does a table whose pending row would not hide its item: one that holds the link to a parent that can be banned, feeds a derived group that can hide, or has `serve_stale`.

## The test

`PostgresAlterTest.renamedColumnThatHidesNothingClosesNoSearchesUntilMoreMayBeMissing`, and two new rows of `brokenTableStopsNoOtherAndIsAGapUntilItAloneIsReadAgain`. Its row for a dropped column of the owner expected closed searches, and now expects open ones.

## The cost

It holds from `upgrade finish` on. An owner's table that links to creators who can be banned is common, and still closes searches. Keeping its link's column current while the others are unread would end that, and was not built.

Three ways to end it were weighed later, and none is both simple and safe. So it stays: a change of such a row may move its item to a banned parent, which is a doubt about a takedown.

| Way | Trouble |
|---|---|
| Stage the link from the log, and owe the rest | An amendment to an owed value is only another debt. A put of the link alone is a value that the source never had |
| Hide each changed item, by the hold that [a dead letter takes](unreadable-link-change-leaves-item-served.md) | It needs a letter for each changed row of a busy table |
| Leave out the pending items while the gap is open | Searches, gets, counts and the feed would each have to do so, at the cut at which the gap began |
