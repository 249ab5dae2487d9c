# hidden-uploads-bypass-throttling

Status: fixed
Rank: 2

Writes that matched a `hide_when` were never throttled, so a flood of drafts shut every other source out of a shard.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

1,183,000 drafts were applied in 40 s and none was throttled. No edit of another source was taken for 38 s.

## The cause

Any value that hides counts as a takedown, and `Admission` emptied the one queue of takedowns and deletes whatever the backlog
was. That backlog then closed the live queues.

## The fix

Each source has its own urgent queues, and they take turns. `UrgentShares` lets them go ahead only while their writes that are not
yet searchable are within a share of 4,096 changes or 2 MiB. Past that they take turns with live writes. Requests of up to 16
changes have a queue and a share of their own, so a lone takedown passes a flood of its own source.

The longest gap between edits is now 3.9 s, and 8.8 s on cores that other work shared.

## The test

`OverloadTest.floodOfDraftsIsThrottledWhileATakedownOfItsSourcePasses`, and `AdmissionTest`.

## The cost

A mass takedown or purge is throttled on a shard that is behind, where it used to add to the backlog without bound. So is a
takedown amid a flood of drafts in one request.

## What was set aside

Counting as urgent only what hides an item that is served now. The leader would have to read large stored values, and a flood of
real deletes would still have no bound.
