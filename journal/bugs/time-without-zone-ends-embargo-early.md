# time-without-zone-ends-embargo-early

Status: fixed
Rank: 2

A time of `serve` without a zone was read as UTC, so an embargo west of Greenwich ended hours early.

## Found by

An independent tester, a model that wrote none of the code. The manual described it.

## How it showed

An item with a `timestamp` three hours ahead in Los Angeles was served, and `sources check` passed.

## Cause

Every reader took a missing zone for UTC, and only the importer had a way to say otherwise.

## Fix

A field has a `time_zone`, and a new bound of `serve` refuses a time without one. [The journal entry](../time-zones.md) has the options.

## Test

`TimeZonesTest` with a real node and PostgreSQL, `LocalTimesTest` and `ZonelessTimesTest`.

## Cost

A new cluster that sends such times needs one more setting. A bound from before the upgrade goes on in UTC until it is given a zone.
