# seq-of-another-life-is-duplicate

Status: fixed
Rank: 2

An `add` for another life under a used seq was answered `duplicate`, though it was never applied.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it once on real processes. The test below then showed it.

## The cause

The fingerprint of a write left out its life.

## The fix

It has the life, in the edition of 0.6.0. One that was stored without it still matches.

## The test

`ResendsTest.aWriteForAnotherLifeIsNoResend`, which fails without the fix, and `aWriteThatRelease05AppliedIsStillKnownWithItsLife`.

## The cost

None.
