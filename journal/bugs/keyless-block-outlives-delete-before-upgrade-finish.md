# keyless-block-outlives-delete-before-upgrade-finish

Status: fixed
Rank: 3

Before `upgrade finish`, a new column made blocks without a key outlive their deletes. No release had this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. The item stayed hidden, and the source asked.

## The cause

The payment's new rule began at once, but the rule that drops a block's former copy only at the finish.

## The fix

Both begin at the finish.

## The test

Only the tester's script shows it.

## The cost

None.
