# other-block-lifts-standing-block

Status: fixed
Rank: 2

An unrelated block lifted a standing one. No release had this bug.

## Who found it, and how it showed

A tester, a model that wrote none of the code, who attacked the fixes of children before their release. A reload lost a court's block, and had another, which was later deleted.

## The cause

The rule for reloaded blocks compared only the fields of `hide_when`.

## The fix

It compares all values, counts equal children, and holds only for keys that are numbers or uuids, or for rows without a key. A number that has a meaning, and fills no field, still passes for a serial one.

## The test

`ChildRulesTest.otherBlockTakesNoStandingBlocksPlace`.

## The cost

A reload that changes a value has the source ask.
