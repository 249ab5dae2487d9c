# long-texts-on-new-nodes-are-late

Status: fixed
Rank: 3

New nodes acknowledge more texts of just under 4 KiB than they can serve in 5 s.

## Who found it

An independent tester, a model that wrote none of the code.

## The cause

Such writes pass the same gates as in `burst-of-title-edits-delays-takedown`. This comes from reading the code.

## The fix

The same [window](../hard-window.md). In one run of the case, on full cores, the slowest edit then took 2.0 s.

## The test

`BurstsTest.suddenFloodIsServedInTime`, which fails without the fix.

## The cost

Senders are throttled sooner, and a large write to an idle shard takes several rounds.
