# lookup-ahead-loses-new-value

Status: fixed
Rank: 2

A lookup that ran ahead of a delete made the new item under that id lose its value for good.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The new item's announcement of version 4 was `superseded`, and the group was neither there nor pending.

## The cause

The old item had fetched version 4, which became its floor.

## The fix

The floor remembers how far the stream had come, and lets the fetched version be announced and stored again. See
[lookup-overtakes-delete](lookup-overtakes-delete.md).

## The test

`FetchesTest.floorIsWhatTheStreamHadReached`

## What it cost

Nothing more.
