# lone-deposed-broker-proves-freshness

Status: fixed
Rank: 2

A deposed broker that believed itself the only live one proved its source current, so a takedown was served unmarked.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Two of three brokers stopped, and the third then lost its controller. The two came back, and one was elected and took a takedown. The item was served for all 60 s that were watched, also with `max_lag_ms`.

## The cause

`ProvenEnds` asked only the replicas whose addresses some answer gave, and that broker gave none but its own.

## The fix

While a broker lacks a replica among its live ones, the configured `brokers` are asked too, as witnesses. A witness of the same cluster that knows a later election speaks against the leader, and names the replicas to ask.

## The test

`ProvenEndsTest`, with fake brokers. Two of its four tests fail if no witness is asked.
The tester's case was right in 2 of 2 runs, and so was its control. One run ended with a 404. In the other, replies were still marked after 21 s, while the consumer was being replaced.

## The cost

While a replica is lost, one more connection and one more call a second to each configured broker. One that is silent delays each look by up to 250 ms.

## What remains

The successor is not found if `brokers` lists no broker that has heard of it. A new consumer may choose the deposed broker again.
A witness that takes over 250 ms counts only from the next look on, so a scan, which looks once, misses it.
