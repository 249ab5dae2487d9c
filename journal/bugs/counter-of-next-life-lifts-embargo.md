# counter-of-next-life-lifts-embargo

Status: fixed
Rank: 2

An `add` that named the next life lifted the embargo that its id had been left.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

The edit was shown the remnant, and the rules of lives emptied the cell for the new life.

## The fix

An `add` or a `patch` is decided on the bare floor. `Remnants` then adds the times, and the links that still hide, which it does not state.

## The test

`KeptToHideTest.counterOfTheNextLifeKeepsTheEmbargoAndTakesNoHarmlessLink`

## The cost

None is known.
