# erased-value-stays-in-given-up-build

Status: fixed
Rank: 2

An erased value stayed in the reason for a given-up build.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. The value was in the map and in every store, and `config progress` printed it.

## The cause

The reason quoted up to five values, and is part of the configuration.

## The fix

`StoredReason` leaves the values out, and reads them from staging when the reason is shown. The control group's leader also takes them out of a reason that an earlier release stored.

## The test

`StoredReasonTest` and `ErasureOfEverythingTest`.

## The cost

Mending an old reason raises the configuration's version by one.
