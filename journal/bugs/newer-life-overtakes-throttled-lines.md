# newer-life-overtakes-throttled-lines

Status: fixed
Rank: 2

A hidden item of a newer life passes its request's throttled lines, and is then served with the old item's approval.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

`Overtaking` did not take a newer life for a creation. A resent line that names no life then landed on the new item.
The same mistake let a delete without a life pass a throttled newer life, whose resend then undid it. It also let a newer life of a deleted id pass the check of room.

## The fix

A line that names no life keeps its order with an owner's line that may begin a life. Whichever is urgent takes the other along.
If the earlier one has no room, the later waits, but only if the row shows that the life is a newer one. Another group's `hide_when` still passes, since its value stays for that life.

## The test

`OverloadTest.newerLifeDoesNotPassTheLinesOfTheOldItem`, `resentLifeDoesNotUndoTheDeleteThatFollowedIt` and `newerLifeOfADeletedIdNeedsRoom`, which fail without the fix.

## The cost

If a request mixes an item's lines with and without a life, a takedown or a delete takes more of them past the throttle.
On a full shard it may be throttled beside a newer life. It passes if it is sent alone.
