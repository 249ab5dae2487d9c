# children-cannot-be-corrected

Status: fixed
Rank: 2

A mistyped version of children could not be corrected, so all later blocks were dropped.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. The correction and the next block were both `superseded`.

## The cause

Only a put became a correction.

## The fix

A line of children does too, with its list as the value. `ChildCorrections` takes the wrong version out of the children and their floor, and remembers the wrong line, whose copy is then a `conflict`.

## The test

`ChildRulesTest.correctionUndoesAMistypedVersionOfChildrenAndOfTheirFloor`.

## The cost

Until `upgrade finish` such a line is refused. If several lines had the wrong version, their copies are not recognised.
