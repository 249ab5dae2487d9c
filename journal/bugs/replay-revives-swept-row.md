# replay-revives-swept-row

Status: fixed
Rank: 2

A dead letter's replay served a row again whose delete compaction had taken, or, in a group that can hide, one that was truncated while the letter named no item.

## Who found it, and how it showed

A fixer, a model, by reading. Its test then showed it with a real broker, and events that the test writes.

## The cause

A sweep withdrew values, and left the letters alone. A truncation removed the letters that name no item, but had to leave those that may be takedowns.

## The fix

Both now mark such letters (`GoneRows`): a sweep those whose keys the topics no longer have. A marked letter's replay withdraws its row. In a group that can hide it stages the value first, so a takedown stands.

## The test

`CompactedTopicTest.noLetterBringsBackARowWhoseDeleteWasCompactedAway` and `EventsTest.letterThatNamedNoItemBringsBackOnlyATruncatedTakedown`.

## The cost

A sweep reads the topics once more for each 100,000 letters. A marked letter's position gets a suffix. In a group that can hide, the value is served between the replay's two writes.
