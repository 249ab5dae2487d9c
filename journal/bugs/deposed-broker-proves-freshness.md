# deposed-broker-proves-freshness

Status: fixed
Rank: 1

A broker that was cut off from its controller passed for proof that a source was current.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Its successor took a takedown. The item was served unmarked for the 32 s that the run went on, also with `max_lag_ms`.

## The cause

Such a broker goes on calling itself the leader, and Kafka's clients keep asking a broker that answers. `TopicEnds` took its word for where the partition ends.

## The fix

`ProvenEnds` asks every replica who leads, and then asks that very broker for the end. `Leadership` holds the rule: all that a leader holds to be in sync must confirm it, and none may know a later one.
A consumer that finds nothing to read below a proven end, while the cluster has lost a replica, is replaced after 2 s.
The first try waited for the brokers to disagree. It left the source marked for the whole run, probably since sound brokers no longer give a fenced one's address.
Sweeps and the proofs of a first read scan the topic, and fail if their consumer's ends are below the proven ones.

Two other designs were weighed and not built. A call that is forwarded to the controller needs a right on the cluster, and is missing on brokers with ZooKeeper.
A majority of the replicas proves nothing, since the controller may elect the one that is left.

## The test

`LeadershipTest`, with seeded elections that only some brokers hear of. Four of its five tests fail if a leader's own word counts.
No JUnit test has several brokers, so only the tester's case shows that the consumer is replaced, and nothing shows a scan's refusal.

## The cost

A connection and a metadata call a second to each broker with a replica. While an in-sync follower is silent, the source's lag grows until Kafka drops that follower.
Kafka's public clients cannot ask a chosen broker, so `BrokerCalls` uses its `NetworkClient`, which may change with a new version of the library.

## What remains

An unclean election of which no reachable replica has heard cannot be seen.
