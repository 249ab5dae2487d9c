# unreadable-truncation-is-never-carried-out

Status: fixed
Rank: 2

A truncation that became a dead letter because the schema registry lacked its schema is never carried out, so its rows stay served.

## Who found it, and how it showed

A tester, a model that wrote none of the code. Its stand-in for the registry denied a new schema for over 10 s, with real MySQL and Debezium.

## The cause

By reading: the stream files a truncation as a chore, but an unreadable event as a plain letter. A replay leaves that letter as it is, so the sweeper never hears of it.

## The fix

The letter names its source, since it names no item. Its replay files it as a truncation, and the sweeper looks for such letters once a second. The source stays named until the rows are withdrawn.

## The test

`UnreadEventsTest.unreadTruncationNamesItsSourceAndIsCarriedOutByItsReplay`.

## The cost

Two small reads of the letters' shard a second, for each Debezium source.
