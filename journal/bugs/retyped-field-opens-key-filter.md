# retyped-field-opens-key-filter

Status: fixed
Rank: 2

After a timestamp became a keyword, a key's `now` was compared as text.

## Who found it, and how it showed

A model that wrote none of the code, without a script. It was shown here by the test, and not on real processes.

## The cause

The filter was parsed anew under each configuration, by whatever type its field then had.

## The fix

A key stores a `FilterMeaning` with its fields' types, and `Sight.scope` refuses any other, except a `double` for a `long`. A key of an earlier release gets one just before the configuration next changes.

## The test

`FilterMeaningTest.filterOnARetypedFieldIsRefused`, which fails without the fix, and `KeysTest.keyOfAnEarlierReleaseGetsItsMeaningBeforeTheConfigurationChanges`.

## The cost

A change that has to update a key waits 2 s, until every node has read it. Release 0.5.0 ignores the new property, so a change that goes through one of its nodes records nothing.
