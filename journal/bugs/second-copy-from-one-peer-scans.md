# second-copy-from-one-peer-scans

Status: fixed
Rank: 3

An emptied node with more shards than peers built some of their indexes from staging, which takes many times as long as copying them.

## Who found it

A model, while it timed the copy of a dense node.

## How it showed

A new node got 3.7 GB of one shard's files in 87 s. It had under half of the other's, of the same size, after 294 s.

## The cause

A node sends one copy at a time, and refused the next. A replica asks each peer only once.

## The fix

The sender says that it is busy, and the receiver waits for its turn.

## The test

`FileFetchTest`

## The cost

A receiver may wait for one peer while another is idle.
