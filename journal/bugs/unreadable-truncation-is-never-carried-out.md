# unreadable-truncation-is-never-carried-out

Status: open
Rank: 2

A truncation that became a dead letter because the schema registry lacked its schema is never carried out, so its rows stay served.

## Who found it, and how it showed

A tester, a model that wrote none of the code. Its stand-in for the registry denied a new schema for over 10 s, with real MySQL and Debezium.

## The cause

By reading: the stream files a truncation as a chore, but an unreadable event as a plain letter. A replay leaves that letter as it is, so the sweeper never hears of it.

## The fix

None has been tried. File a replayed chore as a chore, and let an unreadable event without a key name its source.

## The test

`testbed/open-bugs/connectors/unreadable-truncation-is-never-carried-out`, which is expected to fail.

## The cost

None yet.
