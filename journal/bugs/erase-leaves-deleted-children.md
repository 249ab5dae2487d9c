# erase-leaves-deleted-children

Status: fixed
Rank: 1

`erase ID` confirmed while the item's deleted children were in other shards' files.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. Three to five of eight shards still had the text of the comments.

## The cause

A child's own row lies in any shard, and only the item's was written anew. A child's dead letter was also looked up as if its key were an item's id.

## The fix

Every shard is touched if a connector reads children, or if the configuration has changed since the last pass. A child's letter goes by the child's own row.

## The test

`ErasureOfEverythingTest`.

## The cost

In such a cluster, erasing one item writes all shards anew.
