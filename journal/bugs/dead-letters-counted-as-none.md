# dead-letters-counted-as-none

Status: fixed
Rank: 2

While one shard had no leader, a source's dead letters were counted as 0, and the console said "None. Every event could be used."

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`/v1/sources` and the metric gave 0 for a source with three letters.

## Cause

A count that failed, or took a second, was replaced by 0.

## Fix

The count is then absent from the API and the metrics, "unknown" in the commands and the console, and a problem in
`status`.

## Test

`UncountedLettersTest`.

## Cost

`status --check` fails while the letters' shard takes over a second to answer.
