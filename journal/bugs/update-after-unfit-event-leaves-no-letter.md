# update-after-unfit-event-leaves-no-letter

Status: fixed
Rank: 2

A Debezium update with a placeholder that followed an unfit event in one poll was dropped with no letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

`Batch` folded it into the letter's announcement, which suits only a group that can be read again.

## The fix

It is folded only for such a group.

## The test

`ReplayTest.updateWithAPlaceholderBehindAnUnfitEventIsALetterToo`. The case's script waits for a consumer group that has members, and the connector no
longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.
