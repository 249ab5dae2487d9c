# slow-clock-serves-expired-items

Status: fixed
Rank: 3

With one node away and one slow clock, expired items were served, marked.

## Who found it, and how it showed

A model, from the manual.

## The cause

Of two clocks the slower decided.

## The fix

A clock that is behind the time which most had already reached is thereby shown to be slow, and holds nothing back. The time never passes what most clocks could have reached.

One case cannot be decided: two clocks that disagree are both past the last agreed time, as after a long stop of all nodes. A fast clock beside a right one looks exactly like a right one beside a slow one, so following the faster would break embargoes. There the slower still decides, and replies are marked.

## The test

`CutTest.oneWrongClockChangesNoTimeWhileAnotherNodeIsAway`. The test of the mark now uses a fast clock, which is the case that stays in doubt.

## The cost

None.
