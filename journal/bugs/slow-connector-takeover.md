# slow-connector-takeover

Status: fixed
Rank: 3

Once, with 0.3.0, no Kafka event arrived for 10.1 s while the connector's node was frozen; it has not shown again, and its cause is not known.

## Who found it

`faults --fault freeze-each-staging --wide --workload corrections --seed 41`. The node was declared dead after 1.7 s, and the logs do not show where its
successor waited ([promise-check](../promise-check.md)).

## What was done

The same run now passed, with 3.0 s at worst for Kafka. A script that freezes each of three nodes twice gave 2.3 s at worst, and 1.3 s on 0.3.0, so it
does not show the bug on either.

In 0.3.0 the successor had to join the consumer group in the frozen member's place, and so could wait for the broker to give that one up. Since
[foreign-commit-skips-events](foreign-commit-skips-events.md) it assigns itself the partitions, and joins nothing. That may well have been the cause, but
it is not proved. Reading the rest of the takeover found no wait for the former node: calls to the control group follow a new leader at once.

## A second look

No cause was found, in the code that showed it (`a89740e`, a little before 0.3.0) or in today's.

| Suspected | What was found |
|---|---|
| The broker waits for the frozen member | Unlikely, against the guess above. The reader was a static member, which its successor replaces at once |
| A node that wakes fences its successor, or one is frozen while it joins | A script woke the former node and froze its successor, 0 to 400 ms after the move, on five nodes. In eight turns 0.3.0 took 2.4 s at worst, and today's code 2.6 s |
| Slow starts | Two commits after that run, and before 0.3.0, cut a takeover's class loading, which took [up to 5 s](../cold-start.md) on busy cores. That does not explain why events came just when the node woke |
| The successor first stops the resolvers that it has lost, with up to 3 s for each | Still so. No wait of theirs was found that an interrupt does not end |
| A call waits for the frozen node | Calls to the control group, to a hub and to a shard's leader each give up a silent node within about a second |

Today's reader joins no group, so the first two cannot happen. The others are shared with the old code, so the bug cannot be ruled out.

## The test

`testbed/open-bugs/slow-connector-takeover`, which has passed each time.

## How it ended in 0.5.0

A node now starts its new connectors before it waits for any old task to end, and logs the time of each step (`Deployment.assign`).
That removes the one wait that was still suspected. The cause was never proved, and the case never failed, so no test shows a difference.
The `freeze-connector` and `kill-connector` faults go on timing takeovers, and replies name a source whose takeover is slow.
