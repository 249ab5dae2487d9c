# lookup-lifts-imported-takedown

Status: fixed
Rank: 2

A lookup's reply at the stored version lifted a takedown, if that was imported.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The item was served as "ok" until the audit met it.

## The cause

The reply counted as a stream's put, which wins a tie with a bulk row.

## The fix

A fetched value never replaces a takedown at its own version. It is a contradiction, as it is for a takedown from the stream.

## The test

`FetchesTest.replyLiftsNoImportedTakedownAtItsVersion`

## What it cost

Nothing.
