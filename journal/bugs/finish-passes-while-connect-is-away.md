# finish-passes-while-connect-is-away

Status: fixed
Rank: 2

`upgrade finish` passed while Kafka Connect was away, and searches closed when it returned.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The finish knew lossy settings only from gaps that were already open.

## The fix

It asks Connect itself, and is refused without an answer.

## The test

`KafkaFirstReadTest.connectThatIsAwayHoldsUpTheFinish`.

## The cost

The finish needs each such connector running, or `on_gap: serve`.
