# ids-page-never-answers

Status: fixed
Rank: 2

On several search nodes, a slow search for ids alone started over until its timeout, while writes went on.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

300 ids failed with 503 at eight times the time that they needed.

## The cause

Only a search that fetches took a lease, but a node that is asked for more hits needs its view again too.

## The fix

A search's lease on its views now lasts from its first call until it has its page, wherever another round may follow.

## The test

`ReadPathTest.aSlowSearchForIdsIsAskedAgainAtItsCut`.

## The cost

A search of over 200 ms sends up to four more small calls to each node.
