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

The sweep after the first such wait skips the retries that have no room, so it also finds the debts from just before. A
linked group's parents are left to the sweep, since they have no notices.
