# without-mixed-cjk-drops-others

Status: fixed
Rank: 2

`without` with a Japanese or Korean word that holds a digit or a Latin letter, or with a Thai word, dropped items that have only a piece of it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`第3話` dropped `第5回` and `3 cats`. [The earlier fix](without-cjk-drops-others.md) had covered only unmixed words.

## The cause

Only overlapping pairs were joined into one clause, and anything else ended them.

## The fix

Text between spaces or commas is one clause if any of it is in an unspaced script.

## The test

`SpellingsTest.anUnwantedWordMayMixScriptsAndDigits`.

## The cost

None.
