# old-export-beats-stream-timed-in-millis

Status: fixed
Rank: 1

An older export overwrote a topic whose versions were times in milliseconds, and every later event was dropped.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. An import of the 09:00 rows lifted a takedown of 10:00, with no dead letter.

## The cause

The topic's number was taken as it stood, whatever its schema said. The file's time counted microseconds, and so was 1,000 times as high.

## The fix

`TimeVersions` counts a typed time in microseconds, unless an earlier release has read the group's topics. `VersionUnits` refuses a write that would compare two units. The group's `version_unit` converts each cell at its next change. See [one order](../one-order.md) for the rule.

## The test

`TimeVersionsTest` on a real broker, and `VersionUnitsTest`, which converts at random moments.

## The cost

There is one new setting. A new group whose other writers send bare milliseconds needs it, and so does an old group that gets ISO times. A group of children cannot be converted. Until `upgrade finish` the old rules still apply.
