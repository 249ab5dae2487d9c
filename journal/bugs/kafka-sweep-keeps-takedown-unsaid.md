# kafka-sweep-keeps-takedown-unsaid

Status: fixed
Rank: 3

A takedown whose delete was compacted away unread stood after the sweep, with no letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, saw it in a random workload. A script then showed it on real processes.

## The cause

The sweep lifts no takedown, and did not report those that it left.

## The fix

Each is a dead letter, stored before its value is withdrawn.

## The test

`CompactedTopicTest.sweepEmptiesAnotherGroupButLiftsNoTakedown`.

## The cost

One more read of each swept row. The letter must be discarded by hand.
