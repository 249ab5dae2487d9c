# invalid-atomic-write-lands-later

Status: fixed
Rank: 2

A late copy of an atomic write that was answered `invalid` was applied, and lifted a takedown.

## Who found it, and how it showed

A tester of the fixes for [late requests](../late-requests.md), a model that wrote none of them.

## The cause

Only conflicts were remembered, but a line can be invalid for what its row holds.

## The fix

Such a refusal is remembered too, under the version of the configuration, so that a new one may still mend it.

## The test

`RefusedWritesTest.aCopyIsStillInvalidOnceItWouldFit`.

## The cost

A second look into the store for each atomic write.
