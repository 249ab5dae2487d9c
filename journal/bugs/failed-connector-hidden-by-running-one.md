# failed-connector-hidden-by-running-one

Status: fixed
Rank: 1

A running connector vouched for a failed one's topic.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Every connector whose prefix began the topic's name counted as its writer, and those that did not run were skipped.

## The fix

The longest prefix and the connector's lists of tables decide. A failed writer is skipped only beside a running one that has written the topic. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.onlyThePresentOffsetOfAConnectorThatCopiesTheTableShowsItEmpty`.

## The cost

None.
