# prefix-completes-bare-word

Status: fixed
Rank: 2

With `prefix`, a query that ended in `C++` matched every word that starts with `c`, and `it's` every word that starts with `it`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`C++` found `car repair`. It came with the fix of [a prefix after punctuation](prefix-lost-after-punctuation.md), and was never released.

## The cause

Every bare form of the last word was completed, also one whose end had been cut off.

## The fix

A bare form is completed only if it is the end of its word, as in `#sour`.

## The test

`SpellingsTest.aWordWhoseEndWasCutOffIsNotCompleted`.

## The cost

None.
