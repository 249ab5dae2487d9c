# known-unasked-snapshot-serves-takedown

Status: fixed
Rank: 1

A topic that never had a snapshot counted as read.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Any committed offset was taken for the end of a snapshot.

## The fix

A topic without a snapshot's row counts only if its connector's settings copy the table (`CapturedTables`), and none of its first 100,000 events is about a row whose insert it lacks (`TopicHead`). See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.onlyThePresentOffsetOfAConnectorThatCopiesTheTableShowsItEmpty`, `KafkaFirstReadTest.changeOfARowThatTheTopicNeverHadShowsThatItsTableWasNotCopied`.

## The cost

A topic that only a blocking or an incremental snapshot has filled needs a yes. A table that was added to a running connector has [its own file](table-added-to-connector-counts-as-empty.md).
