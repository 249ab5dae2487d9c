# partial-fails-with-short-timeout

Status: fixed
Rank: 3

While a node with only copies was frozen, every search with `partial` and a timeout under about 80 ms failed with 503.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

30 of 30 searches with `timeout_ms` of 60 failed, 6 s after the freeze. It came with the fix of `partial-empties-slow-search`, so no release has it.

## The cause

A node that was known to be down was waited for 20 ms in the first attempt and 40 ms in the second, however little time was left.

## The fix

`Scatter` waits for such a node at most a fifth of the time that is left.

## The test

`ReadPathTest.aShortTimeoutLeavesRoomForAPartialAnswer`.

## The cost

None. A node counts as up and slow until a probe has failed, about 100 ms after it froze, and shorter searches fail until then.
