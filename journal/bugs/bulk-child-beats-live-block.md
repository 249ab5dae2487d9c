# bulk-child-beats-live-block

Status: fixed
Rank: 2

A bulk line of children won a tie with a live block.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. The block was answered `conflict`, and its item was served.

## The cause

A child did not record that a bulk row had written it.

## The fix

Each entry has that bit, and the stream wins a tie in either order, also against a complete line.

## The test

`ChildRulesTest.linesOfOneVersionLeaveTheSameInAnyOrderAndTheStreamWins`.

## The cost

Lists that are written from `upgrade finish` on have new flags.
