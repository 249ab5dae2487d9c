# rerank-stalls-the-node

Status: fixed
Rank: 2

Sixteen requests with a long `rerank` stopped a node's writes and gets for 20 s.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Each had 32 searches that scored 1,000 hits by an expression of 2,013 characters.

## The cause

The second stage ran on the node's loop, and the admission did not see its cost.

## The fix

`LongReranks` runs any stage of over 5,000 steps on a thread of its own, and drops those whose query has ended. Its wait and its work count for the admission as a replica's do.

## The test

`CostlyRequestsTest.aLongSecondStageRunsBesideTheLoop`. Work takes no simulated time, so it checks which way a stage takes, by a new counter, and that the hits are the same.

## The cost

Two changes of thread for such a search. All of a node's long stages share one core.
