# kafka-tests-raced-their-connector

Status: fixed
Rank: 3

On a busy machine, several tests of Kafka and dead letters could act or assert before their connector was ready.

## Who found it, and how it showed

A fixer, a model, by reading them after a PostgreSQL test had failed that way. None of these was seen to fail.

## The cause

- Two tests sent an event for a new mapping while the connector with the old one could still read it.
- One counted a letter of 0.1.0 while the starting connector moved it.
- One deleted a consumer group that might have had no commit yet, and one slept to show that events wait.
- `settle` waited for the offsets, but truncations and sweeps go on after those. A topic's new setting was not awaited.

## The fix

Each waits for the very thing. `KafkaFixture.settle` also waits until the connector has no work left. No assertion was loosened.

## The cost

None.
