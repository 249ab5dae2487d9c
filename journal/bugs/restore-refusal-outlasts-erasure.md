# restore-refusal-outlasts-erasure

Status: fixed
Rank: 2

The reason why a restore refused a line could quote a value. The job keeps its refusals in the control group, which erasure does not reach.

## Who found it, and how it showed

One model found it by reading, and another reproduced it, before 0.5.0 was released. A value of the wrong type and a garbled line both came back whole in the refusals that the job stores.

## The fix

A refusal of a line or a write names the id, and the node whose text log has the reason. The refusals of a block's cells name only ids, groups and fields, and are kept as they were.

## The test

`RestoreTest.refusalsThatTheJobKeepsQuoteNoValue`, which failed before.
