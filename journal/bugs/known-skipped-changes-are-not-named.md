# known-skipped-changes-are-not-named

Status: fixed
Rank: 2

A connector that started over opened no gap for a table that was now empty, and closed nothing for the others.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Each source saw only its own topics, and the gap was opened as accepted.

## The fix

Sources tell each other (`StartOvers`). An empty table is swept once Connect has committed the snapshot. The gap closes searches like any loss. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.connectorThatStartsOverInOneTableHasSkippedChangesOfItsOthers`.

## The cost

Searches close for as long as the snapshot takes. An emptied table needs a yes, and without `connect` so does one that was always empty. Nothing shows the loss before the snapshot's first row.
