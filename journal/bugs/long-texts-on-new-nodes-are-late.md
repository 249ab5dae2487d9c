# long-texts-on-new-nodes-are-late

Status: open
Rank: 3

New nodes acknowledge more texts of just under 4 KiB than they can serve in 5 s.

## Who found it

An independent tester, a model that wrote none of the code.

## The cause

Such writes pass the same gates as in `burst-of-title-edits-delays-takedown`. This comes from reading the code.

## What remains

No fix was tried. The next step is the same.
