# second-index-skips-pages

Status: fixed
Rank: 1

If a node was short of memory for a moment while it built a second index, that index could lack most rows and still be taken for whole.

## Who found it

The simulator, once a full disk led to the same refusal as a full heap. Release 0.4.0 has the same code.

## How it showed

`simulate --nodes 3 --seed 5 --scenario rebuild`: one node's view of the new index differed from another's at the same sequence. It was not shown on real processes.

## The cause

A node without room answered with an empty state. The assembler began a scan from it, whose pages therefore named no run of the replica. Once there was room again, the replica took
such a page for an ordinary generation that brings nothing new, skipped it, and said that it was accepted. Only the last page was applied. The build is given up only if a poll sees the refusal.

## The fix

A replica that has refused is only probed, until it answers with its real state. A scan cannot be made without a run.

## The test

`TightBuildTest`

## The cost

None.
