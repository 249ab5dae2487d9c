# cold-fleet-multiplies-messages

Status: open
Rank: 3

When 60 simulated nodes all start ten times too slow, without a rehearsal, they send 1.6 times their usual messages. The scenario allows 1.5.

## Who found it, and how it showed

The model that [shared a fleet's work by capacity](../sharing-a-fleet.md). The nodes sent 79,500 messages in 2 s, against 48,400 when warm. Before that change they sent 63,300 against 55,000, and passed.
Both answer next to nothing in those seconds. No answer was wrong, and 24 nodes passed.

## The cause

There are 20 hubs where there were ten, so there are more small batches open. Each renews its leases, probes its slow nodes, and asks alone for the searches that a node has turned down as slow.

## The fix

Fewer probes and skipped turns took it from 87,700. Next, a hub could renew the leases of all its batches in one call.

## The test

`bin/freshet simulate --scenario overload --nodes 60 --seed 2`, which is expected to fail.

## The cost

None yet.
