# cold-fleet-multiplies-messages

Status: fixed
Rank: 3

When 60 simulated nodes all started ten times too slow, without a rehearsal, they sent 1.6 times their usual messages. The scenario allows 1.5.

## Who found it, and how it showed

The model that [shared a fleet's work by capacity](../sharing-a-fleet.md). The nodes sent 79,500 messages in 2 s, against 48,400 when warm. Before that change they sent 63,300 against 55,000, and passed.
Both answer next to nothing in those seconds. No answer was wrong, and 24 nodes passed.

## The cause

There are 20 hubs where there were ten, so more small batches are open. Counted by kind, the rankings were hardly more than usual. The further messages were renewals of leases on views (14,000) and probes of slow nodes (12,000).

## The fix

The searches of one cut share a renewal. While no search is quick, a ranking carries the long lease that it would ask for next. A node whose calls are usually slow is probed later.
[The journal](../a-lost-zone-and-a-cold-fleet.md#a-cold-fleets-messages) gives each change's gain.

## The test

`bin/freshet simulate --scenario overload --nodes 60 --seed 2`, and `BatchTest.slowMembersThatAreAskedAloneShareTheRenewalsOfTheirLeases`.

## The cost

The busiest 2 s still have 1.4 to 1.5 times the usual messages, and the fleet recovers no sooner. A node's first searches keep their views for 4 s.
