# slow-search-never-answers

Status: fixed
Rank: 2

A slow search whose page was over 128 KiB started over until its timeout, while writes went on.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

It failed with 503 at any timeout, and was answered without writes.

## The cause

Where one node had every shard, the fetch went along with the ranking and no lease was taken. The view was gone before the page's second
round.

## The fix

A search's lease on its views now lasts from its first call until it has its page, wherever another round may follow.

## The test

`ReadPathTest.aSlowNodeThatHasEveryShardSendsALargePageFromOneCut`.

## The cost

A search of over 200 ms sends up to four more small calls to each node.
