# searchs-now-follows-its-gateway

Status: fixed
Rank: 3

`now` in a search's own filter or score was its gateway's clock, however wrong.

## Who found it, and how it showed

A model, from the manual. It is one half of `one-cut-two-answers`.

## The cause

Only keys' filters had been mended.

## The fix

Each node holds its clock within what most keepers' clocks showed, carried forward by its stopwatch. It asks once a minute, and twice a second while its clock is off. The time of the cut was not used: it lags by up to a quarter of a second, and would make such searches depend on the control group.

## The test

`CutTest.nodeWithAWrongClockKnowsThePresentTime`.

## The cost

Three or five small calls a minute from each node.
