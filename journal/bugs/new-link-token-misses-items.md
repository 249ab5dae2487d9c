# new-link-token-misses-items

Status: fixed
Rank: 2

After a linked group was added, a ban's token was satisfied while nearly all the creator's items were still served.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

193 of 200 were found with the token. The last went 20 s later.

## The cause

A spread reaches only indexed links, and nothing that a token waited for knew of the backfill.

## The fix

A parent's token waits until every shard's backfill has ended and its debts are answered, or the query fails. The backfill counts in
`unserved_ms`. See [the design](../links-that-return.md).

## The test

`LinkedGroupsTest.aParentsTokenWaitsForTheBackfillOfANewGroup`.

## The cost

A token does not name its group, so the backfill of one served group holds up the parents' tokens of all.
