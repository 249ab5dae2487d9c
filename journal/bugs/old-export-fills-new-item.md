# old-export-fills-new-item

Status: fixed
Rank: 2

An old export put a deleted item's value on the new item, below a version that had been served.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

A bulk row at 5 applied, although the group had reached 9.

## The cause

The first fix of [lookup-ahead-loses-new-value](lookup-ahead-loses-new-value.md) lowered the floor for every kind of write. No release had this bug.

## The fix

The floor stays at the fetched version. Only an announcement above the stream's version, and a live value of the fetched version, pass it.

## The test

`FetchesTest.floorIsWhatTheStreamHadReached`

## What it cost

Nothing.
