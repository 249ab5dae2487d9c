# later-group-escapes-refusal-of-lifeless-owner

Status: fixed
Rank: 3

A group that was added later escaped the refusal of an owner without lives, while any edit of that owner's source was refused.

## Who found it, and how it showed

A tester, a model that wrote none of the code, used it to set up another case on release 0.6.0.

## The cause

The refusal was asked only of a source whose own entry had changed.

## The fix

The faults of the new configuration are compared with those of the present one, and only a new fault is refused (`GroupWriters`).

## The test

The first two tests of `GroupWritersTest`. A compacted topic of the owner escaped in the same way, which `CompactedTopicTest` shows.
