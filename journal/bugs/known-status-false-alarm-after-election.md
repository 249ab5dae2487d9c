# known-status-false-alarm-after-election

Status: fixed
Rank: 3

After an election, `status` called a group far behind although everything was served.

## Who found it

It was known from the fleet's runs. An independent tester, a model that wrote none of the code, showed it on release 0.3.0.

## How it showed

It said "10 s behind", and in other runs up to 101 s.

## The cause

A new leader took the cut for 0 until an assembler reported, and so took its oldest remembered change for unserved.

## The fix

Until that report, no change counts as unserved for longer than the leader has led.

## The test

`RoomTest.aNewLeaderCallsNothingUnservedForLongerThanItHasLed`.

## The cost

Until that report, `unserved_ms` may be too low.
