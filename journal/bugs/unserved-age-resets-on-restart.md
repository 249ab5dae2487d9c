# unserved-age-resets-on-restart

Status: fixed
Rank: 3

After the restart of a shard's leader, `unserved_ms` called an old unserved takedown new.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With the only assembler stopped, a takedown of 25 s was reported as 0.2 s, not `partial`, and its problem was gone from `status`.

## The cause

A leader dates a change by its own apply, which after a restart or a pause is the replay or the catch-up. No clock is stored with
a change.

## The fix

A leader says that it is `undated` until the cut has passed all that it took over, and the changes of parents among that have
spread. `status` is then `partial`, and names the shard as a problem.

## The test

`RoomTest.aNewLeaderSaysThatItCannotDateWhatItTookOverUntilThatIsServed`.

## The cost

After each election `status` is not healthy until the new leader hears of the cut. The metric of unserved time has no such flag,
and still starts again from the election, as `owed_ms` may.
