# audit-of-lagging-replica-revives-swept-item

Status: fixed
Rank: 1

The audit brought back for good an item that a complete import had withdrawn.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The lookup's replica was 25 s behind, and still had the deleted row.

## The cause

A withdrawal raises no version, so the older reply looked like a row that had come back.

## The fix

A finding about a withdrawn cell, or one that was corrected downwards, counts only if it was asked for `lag_ms` after that change (`LagWindow`). Until then the value is `unchecked`. A lookup's reload leaves out what was set back after it began.

## The test

`LookupTest.auditEndsAWithdrawalOnlyOnceTheReplicaMustHaveHeardOfIt`, which fails without the fix.

## The cost

If the shard no longer remembers when the change came, the time counts from the audit's first sight of it, so the repair takes a second pass.
