# finish-does-not-name-old-node

Status: fixed
Rank: 3

A refused `upgrade finish` asked for `sources resume`, and did not name the node that still ran 0.5.0.

## Who found it, and how it showed

A tester, a model that wrote none of the code, in a rolling upgrade with a topic of takedowns. No release had this.

## The cause

`UpgradeRoutes.finish` refused for the sources before anything looked at the nodes.

## The fix

The refusal names the nodes first, since an upgraded node may find the source's proof by itself.

## The test

`UpgradeObstaclesTest`, which failed without the fix.

## The cost

None.
