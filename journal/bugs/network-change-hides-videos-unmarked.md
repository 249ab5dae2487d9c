# network-change-hides-videos-unmarked

Status: fixed
Rank: 2

After a large creator changed networks, unmarked replies lacked many of her videos.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With 300,000 videos, replies said `lagging` until 10 s, and then lacked up to 137,824 videos for 2 s more.

## The cause

Each copy of the creator hides its video until the new network has been read. A shard counted the change as served once the copies were in the cut.

## The fix

A shard proves nothing past a second hop whose answer is not in its cut. If the copies themselves were late, the creator's shard also follows them until the links that they set are answered, as a token does.

## The test

`TwoHopsTest.aChangeOfNetworksIsNotProvedServedBeforeItsSecondHop`, for a quick and a slow first hop. Both failed without the fix.

## The cost

Replies are marked for that much longer. With two hops, a late change costs further questions to each shard.

## What remains

The videos are still hidden until their second hop is answered, and a fan-out does not wait for that. An unread first link does not hold a shard's proof back.
