# stale-input-without-value-leaves-derived-group-served

Status: fixed
Rank: 2

A group was served as current while its `serve_stale` input was pending with no value, even from an earlier life's input.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it once on real processes. The test below then showed it.

## The cause

`RecordBuilder` took every `serve_stale` input to have a value to go by.

## The fix

An input that is owed its first value makes its dependents pending, whatever its settings.

## The test

`KeptToHideTest.staleInputWithoutAValueMakesWhatIsDerivedFromItPending`, which fails without the fix.

## The cost

None.
