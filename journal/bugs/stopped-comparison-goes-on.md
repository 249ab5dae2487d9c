# stopped-comparison-goes-on

Status: fixed
Rank: 2

A comparison with the database that was stopped while it read its topics went on for ever, under its old configuration and beside its successor.

## Who found it

A model that wrote none of the code, from one failure of `DebeziumListTest` in CI. JUnit could not delete the test's folder.

## How it showed

With a line that names each thread that outlives its `Task`, 38 of 40 repeats of that case left a `compare-ids` thread behind, and each close took 3 s.
Such a thread makes the node's folder `scratch` again at each pass. That it did so in CI while JUnit deleted the folder is inferred: nothing else writes there, but the repeats never hit that moment.

In a cluster, each change of the configuration and each move of a connector could leave one more. It kept reading the table, and could open and end gaps. No wrong answer was seen.

## The cause

Kafka's consumer cannot close on an interrupted thread, so `KafkaClients.close` cleared the interrupt. The comparison then took the consumer's exception for a passing failure, and tried again.

## The fix

Closing a consumer keeps the interrupt. A `Task` that has not ended 3 s after its close is interrupted again until it does, whoever swallowed the first interrupt. A node that has stopped makes no more folders.

## The tests

`KafkaClientsTest`, `TaskTest` and `FileDiskTest.closedDiskMakesNoFolder`.
