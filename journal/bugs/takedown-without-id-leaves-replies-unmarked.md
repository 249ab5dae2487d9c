# takedown-without-id-leaves-replies-unmarked

Status: fixed
Rank: 2

A takedown or a delete whose id could not be read was served in replies that named no source.

## Who found it, and how it showed

A tester, a model that wrote none of the code, renamed `id` in a producer that sent no keys.

## The cause

A letter without an item withheld nothing and opened no doubt.

## The fix

Such a letter's position starts with `unnamed:`. While there is one, the source has the same gap as for an open question.

## The test

`UnreadEventsTest.takedownWithoutAnIdNamesItsSourceUntilItIsSettled`.

## The cost

One garbled record has replies name its source, and holds up the opening of a restore, until it is replayed or discarded. Letters from before `upgrade finish` name nothing.
