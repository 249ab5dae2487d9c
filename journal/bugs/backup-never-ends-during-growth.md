# backup-never-ends-during-growth

Status: fixed
Rank: 3

No backup completed during a long growth, unless an operator turned splits off.

## Who found it

It was a documented limit of 0.3.0, and is listed as a bug because it breaks a promise.

## How it showed

Each split began the whole run again, and the fifth ended it.

## The cause

A run had to see the same shards at its start and at its end.

## The fix

A run covers each range of hashes once. It keeps the copies of the shards that did not change, and copies a split one again as its halves.

## The test

`BackupDuringGrowthTest`, whose gateway splits a shard whenever that is copied

## What it cost

One more request for each shard.
