# withdrawal-from-removed-group-stops-replicas

Status: fixed
Rank: 2

A withdrawal with a place, for a group that had just been removed, was a log entry that every replica would throw on.

## Who found it

The made-up logs of `ReleasedLogsTest`, once they had the kinds of change of 0.4.0. It was not shown on real processes, and no release had it.

## How it showed

In 11 of 4,000 logs, applying an entry ended in a `NullPointerException`.

## The cause

`Places` noted the place of a withdrawal that had been refused, and so made a refusal with a row and no reason.

## The fix

A refusal leaves the row alone.

## The test

`PlacesTest.withdrawalFromARemovedGroupIsRefused` and `ReleasedLogsTest.noMadeUpLogStopsAReplica`

## What it cost

Nothing.
