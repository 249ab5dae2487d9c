# upgrade-refuses-changes-over-rounded-values

Status: fixed
Rank: 3

After 0.3.0 had let a change of type round a value, every later change that builds a second index was refused.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A new `hide_when` was refused for a timestamp with nanoseconds. It came with the fix of [rounded numbers](text-to-double-loses-digits.md), and was never released.

## The cause

Rounding was counted for every field that had ever changed its type.

## The fix

It counts only for a field whose type changes now.

## The test

`RetypedWritesTest.aValueThatAnEarlierReleaseLetBeRoundedStopsNoLaterChange`.

## The cost

None.
