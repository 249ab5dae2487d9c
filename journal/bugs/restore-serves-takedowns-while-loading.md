# restore-serves-takedowns-while-loading

Status: fixed
Rank: 2

While `restore` loaded, and until its sources had caught up, the cluster was ready and served items that were taken down. Also found as `restore-serves-before-sources-catch-up`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Thousands of banned creators' items were hits during the load. After the command had returned, 200 rows that the source had deleted or taken down were
hits for 2 s.

## The cause

Nothing told the gateways that a restore was under way.

## The fix

The configuration says so, from before the first row. Searches, gets, the feed and readiness answer 503 until the command opens the cluster. It does
that once each connector has reached the end of its log, and a fence taken then is searchable, with its fan-out.

## The test

`RestoreTest.largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince`, `clusterStaysClosedUntilItsVerdictsAreMadeAgainAlsoAcrossARestart`

## What it cost

`restore` lasts until the sources have caught up, and must be aimed at a gateway, since no node is ready. The connectors start once more when the
cluster opens. A configuration has a new format while a restore is under way.

## Wrong guesses and failed attempts

The first version waited for the state `running`. A source with one row that does not fit says `retrying` for as long as that lasts, so its cluster
would never have opened.
