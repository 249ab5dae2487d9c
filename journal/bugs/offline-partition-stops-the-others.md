# offline-partition-stops-the-others

Status: open
Rank: 3

A connector that starts while one partition has no leader reads none of the others.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A takedown in a sound partition was still served after 75 s, with its source named.

## The cause

`StartingPoints.find` asks for all partitions' oldest offsets at once, which waits a minute and throws. This comes from reading the code.

## What remains

No fix was tried. The next step is to start the partitions that have a leader, keep the others' offsets in the checkpoint, and count a leader's return as a change of the topics.
