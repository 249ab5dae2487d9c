# replayed-omission-lifts-earlier-lifes-takedown

Status: fixed
Rank: 2

A replay of events that left out a field lifted the takedown of an earlier life, though each had been refused for just that.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent a takedown and two partial events, of which the second named a later life. The new item was hidden until `dead-letters replay`, and served afterwards.

## The cause

By reading: `Omissions` judged a change only if it gave the cell another version or another binding. An earlier life's write can end that life's takedown without either.

## The fix

The end of such a takedown counts as a change of its own.

## The test

`UnstatedFieldsTest.replayedOmissionsLiftNoTakedownOfAnEarlierLife`.

## The cost

None.
