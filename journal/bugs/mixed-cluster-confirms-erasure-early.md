# mixed-cluster-confirms-erasure-early

Status: fixed
Rank: 2

While a node of 0.5.0 led the control group, a node of 0.6.0 confirmed an erasure whose values were still in removed groups.

## Who found it, and how it showed

Two testers, models that wrote none of the code, left it as a lead. `ErasureOfEverythingTest` showed it with two nodes of the real 0.5.0: after `done`, 18 files had a deleted creator's name.

## The cause

The request for a pass over all rows, and the rounds that waited for it, were fields of the order. A leader of 0.5.0 answered the request with its own pass, which misses those values, and dropped the other fields when it stored the order.

## The fix

The wait has a key of its own, `PassWait`, which 0.5.0 never touches, and only a pass of 0.6.0 ends it. During an upgrade, a node that knows of a wait makes the pass itself.
So a leader of 0.5.0 is no longer asked for its pass, which could [cut living rows](erasure-drops-values-of-living-rows.md). A node of 0.6.0 also tells a gateway of 0.5.0 that such a round is not done.

An erasure that is begun through a node of 0.5.0 is still that release's.

## The test

`PassWaitTest`, and the upgrade in `ErasureOfEverythingTest` when `-Dfreshet.earlier` names the real release. Without that flag it upgrades from this tree at level 3, which lacks the old leader's mistake.

## The cost

Before `upgrade finish`, `erase --all` takes one more round of the control group's store and the log, and each poll reads one key on each node.
