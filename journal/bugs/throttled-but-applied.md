# throttled-but-applied

Status: fixed
Rank: 2

A write that was answered `throttled` ("not applied") had been applied.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With fsyncs of 4 s on both followers, an `add` was answered `throttled`, and the counter had risen.

## The cause

The first attempt was in the log and timed out. Its repeat was refused, and the router had forgotten the first.

## The fix

The router remembers an attempt whose fate is unknown, and so does a gateway that gives up on a hub. If the answer that follows refuses the request or
any line, as `throttled` or `invalid`, the whole request is `unavailable`.

## The test

`RoutingTest.aWriteThatLandedIsNotCalledThrottledWhenItsRepeatIsRefused`.

## The cost

After a failed attempt, the other lines of a request with one refused line are sent again too.
