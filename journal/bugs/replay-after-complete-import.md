# replay-after-complete-import

Status: open
Rank: 2

Replaying a Kafka dead letter from before an `import --complete` can still bring back a row that the import lacked, if the group can hide items, the import's fence was undated, or a backup was restored since.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

A sweep leaves a debt that may be a takedown, and the replay pays it. An undated fence gives no time, and a backup does not hold the time of the import.

## The fix

There is none yet.

## The test

There is none yet.

## The cost

The row is served until the next complete import.
