# resent-as-of-row-replaces-newer

Status: fixed
Rank: 2

A resent as-of row replaced the acknowledged row that came after it under the same fence.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

100 was served after 200 had been.

## The cause

Any other content under the same fence was stored.

## The fix

It is a `conflict`, as for versioned bulk rows. It is a rule of the new edition, so logs of 0.3.0 replay as they did.

## The test

`WriteRulesTest.twoRowsUnderOneFenceConflictSoThatNoResendUndoesTheLater`

## What it cost

A corrected file needs a new fence, and an id that a file has twice is reported.
