# slow-connector-takeover

Status: open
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

## The test

`testbed/open-bugs/slow-connector-takeover`, which has passed each time.
