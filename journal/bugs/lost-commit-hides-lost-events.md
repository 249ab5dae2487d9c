# lost-commit-hides-lost-events

Status: fixed
Rank: 2

A broker that lost a partition's end together with the group's last commit, while the connector was down, left no gap.

## Who found it, and how it showed

A model that tested Kafka noted it by reading. The test below then showed it, with a real broker.

## The cause

The group's lower commit won over the cluster's higher copy.

## The fix

Of the two, the higher offset is taken, if both are of one life of the topic and fill the same fields. The broker then reports the truncation.

## The test

`OffsetsTest.brokerThatLostItsEndAndTheLastCommitHasAGap`.

## The cost

None. The copy is up to 5 s old, so a loss within those seconds still leaves no trace.
