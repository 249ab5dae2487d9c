# verdict-in-another-case-hides-nothing

Status: fixed
Rank: 2

A deriver's verdict `SPAM` did not match `hide_when: spam`, though the same value from any source does.

## Who found it, and how it showed

A tester, a model that wrote none of the code, suspected it by reading. The test below then showed it.

## The cause

Derivers' results were read without `Takedowns`.

## The fix

`Deriver` gives each result the listed spelling, also the built-in tokenizer's.

## The test

`DerivationTest.verdictHidesItsItemInAnyCase`

## The cost

Verdicts that are already stored keep their spelling, until the group's `model` is raised.
