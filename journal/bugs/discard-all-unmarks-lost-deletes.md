# discard-all-unmarks-lost-deletes

Status: fixed
Rank: 2

`discard --all` answered a sweep's unseen question.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Only a connector's chores were spared, and the gap had ended when the question was asked.

## The fix

A question is discarded only by its position, and the gap lasts until the answer. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaReloadTest.questionOnARepeatedSnapshotClosesAndOutlastsTheDiscardOfAllLetters`.

## The cost

Searches stay closed until that answer.
