# stuck-debts-delay-new-lookups

Status: fixed
Rank: 3

With a `primary_url`, 40,000 unpayable debts made each new debt wait 20 s for its first try.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

New announcements stayed hidden for 8 to 22 s.

## Cause

Retries filled the resolver's places, so its sweep crawled, and a new debt was seen only when the sweep came to its id.

## Fix

The resolver of recent debts also starts when a retry has to wait for room, or a sweep over failed debts takes more than
a second.

## Test

`ManyDebtsTest.newDebtIsPaidWhileRetriesFillEveryPlace`.

## Cost

A new debt may be asked for twice.

## What remains, and what was tried

A debt that arose just before the first such wait is left to the sweep. So are a linked group's parents, which have no
notices.
