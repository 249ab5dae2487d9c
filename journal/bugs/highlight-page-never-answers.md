# highlight-page-never-answers

Status: fixed
Rank: 2

A page of highlights that was slow to make started over until its timeout, while writes went on.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

600 hits of 27 KB failed with 503, and took 2 s without writes.

## The cause

The lease ended with the ranking, so no view was held during the first round of records.

## The fix

A search's lease on its views now lasts from its first call until it has its page, wherever another round may follow.

## The test

`ReadPathTest.aPageWhoseRecordsAreSlowToMakeComesFromOneCut`.

## The cost

A search of over 200 ms sends up to four more small calls to each node.
