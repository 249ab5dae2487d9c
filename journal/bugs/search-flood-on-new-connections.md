# search-flood-on-new-connections

Status: open
Rank: 3

In a flood over 8,000 new connections, a writer's new connection waits up to 16 s.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The listening socket's queue stood at its limit, and drained by about 290 a second.

## The cause

`PacedAccepts` takes 64 connections for each turn of the event loop, and a turn grows with the connections. This comes from reading the code.

## What remains

No fix was tried. The next step is to pace accepts by time.
