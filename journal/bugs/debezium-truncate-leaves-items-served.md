# debezium-truncate-leaves-items-served

Status: fixed
Rank: 1

After a Debezium truncation, all the table's items stayed served.

## Who found it, and how it showed

It was a known limit of 0.3.0. An independent tester, a model that wrote none of the code, showed it on real processes.

## The cause

The event was only kept as a letter.

## The fix

Once all partitions are caught up, the values whose places are before the truncation are withdrawn (`Truncations`). For values with no such order the
source is `paused` until an operator decides. A row that is inserted again may start its versions again.

## The test

`EventsTest.truncationWithdrawsWhatCameBeforeItAndAsksAboutOtherValues`, and `PlacesTest`.

## The cost

A scan of staging for each truncation, beside the stream.
