# announcement-ignores-create

Status: fixed
Rank: 2

With `format: announcements`, `create` was ignored, so a new item under a used id was never served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The reader made a plain announcement.

## The fix

It announces a creation. So does a creation that does not fit.

## The test

`EventsTest.announcedCreationStartsANewItem`. The case's script waits for a consumer group that has members, and the connector no longer joins one. So
it was run as a copy that waits for the same offsets in the configured group.

## The cost

Such an announcement gets no quick lookup, and waits for the resolver.
