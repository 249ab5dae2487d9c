# announce-swallows-takedown-before-creation

Status: fixed
Rank: 2

In one request for a deleted id, a takedown between an announcement of its version and the id's creation was acknowledged and dropped.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The new item owed version 5, and under `serve_stale` was served. No release had this bug.

## The cause

The fix of [known-deleted-write-lands-on-new-item](known-deleted-write-lands-on-new-item.md) gave both lines one name, so the value passed for a copy of the announcement.

## The fix

A line of a group whose writes the tombstone takes gets no name. Its version stays in the tombstone, which makes a copy harmless.

## The test

`CopiedRequestTest.takedownBindsTheNewItemThoughItsVersionWasJustAnnounced`

## What it cost

Nothing.
