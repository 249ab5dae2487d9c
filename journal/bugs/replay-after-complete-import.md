# replay-after-complete-import

Status: fixed
Rank: 2

Replaying a Kafka dead letter from before an `import --complete` can still bring back a row that the import lacked, if the group can hide items, the import's fence was undated, or a backup was restored since.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

A sweep leaves a debt that may be a takedown, and the replay pays it. An undated fence gives no time, and a backup does not hold the time of the import.

## The fix

A harmless letter of a row that the import lacked pays its debt as a removal at its own version, in one write. A cluster with a Kafka source refuses an undated fence for a complete import. A backup holds the import's time.

## The test

`KafkaDoubtsTest.letterOfAGroupThatCanHideBringsBackOnlyATakedown`, and two tests of `StaleRepliesTest`.
