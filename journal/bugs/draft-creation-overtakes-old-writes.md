# draft-creation-overtakes-old-writes

Status: fixed
Rank: 2

Under throttling, the creation of a hidden item passed the old item's lines, whose resend then landed on the new item.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A request had an approval, an `add`, a delete and a creation as a draft. The first two were throttled and resent. The new item was
served with the old one's approval and views.

## The cause

A creation that hides counts as a takedown, and a takedown took along only the earlier lines of its own group.

## The fix

`Overtaking` now holds the one rule of what may pass, for `ShardWrite` and `Room`. A creation passes no line of its item. Where it
is urgent, or a takedown takes it along, it takes all of them along. Where one of them has no room it waits, and so does a
takedown of the owner behind it.

## The test

`OverloadTest.creationDoesNotPassTheLinesOfTheOldItem`.

## The cost

None.

## What was set aside

Never calling a creation urgent. On a living item it is a plain put, so a client that always sends `create` could not take an item
down in overload.
