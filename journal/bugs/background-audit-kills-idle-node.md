# background-audit-kills-idle-node

Status: fixed
Rank: 1

After a restart, the background audit ran an idle node with large items out of heap, at every start.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A node of 512 MB with 260 items of 2 MB died about 10 s after each start.

## The cause

`PageAudit` kept the whole rows of all the items that the replicas listed.

## The fix

It reads a MiB at a time, and keeps only each row's sequence and whether it is served.

## The test

`SmallHeapTest.anAuditKeepsNoLargeRows`.

## The cost

None.
