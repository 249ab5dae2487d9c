# seconds-lose-to-milliseconds

Status: fixed
Rank: 2

Versions in seconds and in milliseconds were compared by size, so an older export won and a later event lost.

## Who found it, and how it showed

A tester, a model that wrote none of the code, suspected it by reading. The test below then showed it.

## The cause

Only a mix with microseconds was refused.

## The fix

Any other two units are refused where the order of their sizes is not that of their times. To refuse every such mix would stop a source that has moved from seconds to milliseconds, and no setting converts both.

## The test

`VersionUnitsTest.secondsAndMillisecondsAreRefusedWhereTheirSizesWouldMislead`, which fails without the fix.

## The cost

A counter that has the size of a time may be refused.
