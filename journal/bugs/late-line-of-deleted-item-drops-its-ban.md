# late-line-of-deleted-item-drops-its-ban

Status: open
Rank: 2

A line that a delete has overtaken drops the ban, though it still names a banned parent.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank 2. Kind 1. A case that f1c08a0e misses; 0.5.0 serves both too.

**Promise.** `deletes.md`: a link to a parent that hides counts as a takedown, and the newest value stays, even one that came after the delete.

**Trigger.** No fault; the second line comes just after the item's delete, and then the id is created again.
1. `children`: the children `actor` and `writer` both name the banned creator. The late line removes only `actor`.
2. `moved`: the late put moves the link from one banned channel to another.

**Expected.** Hidden, as when the line comes before the delete (`CONTROL=1`, passes). **Got.** Both are served. 2 of 2 runs.

**Cause.** (1) `LinkingChildren.only` keeps just the first child that has the link, so nothing takes its place. (2) `Remnants.keeping` drops a link that differs from the earlier one, on purpose ("Nothing says that a parent hides..."), but the manual has no such exception.

**A fix to try.** Keep every child that has the link. Where the cell is already a remnant by that link, keep the new link, as `paysLeftDebt` does.
