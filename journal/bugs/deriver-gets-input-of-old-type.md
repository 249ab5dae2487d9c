# deriver-gets-input-of-old-type

Status: fixed
Rank: 2

A derived group that was added after its input changed type was computed from values of the old type.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

After a change from `long` to `timestamp`, the service was given `1700000000000` for an older item, and its answer was served.

## The cause

A debt carried its inputs as they were stored.

## The fix

`LeaderReads.debts` converts them to the configured types, for every kind of deriver.

## The test

`DerivationInputsTest`.

## The cost

None. Values that were derived wrongly stay until `model` is raised.
