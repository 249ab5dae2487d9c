# dropped-events-leave-takedown-served

Status: fixed
Rank: 2

When Kafka has dropped events unread, a takedown or a delete among them is not in force until an operator loads the group again.

## Who found it, and how it showed

It was a known limit of 0.3.0. An independent tester, a model that wrote none of the code, showed it on real processes.

## The cause

The events are gone, and nothing says which items they named. In 0.3.0 the source also went on saying `running`.

## The attempt

The source reads on, but is `paused` until the gap's letter is discarded, also across restarts (`Gaps`). The items themselves cannot be found, unless
the group has a lookup, whose audit reaches them in time. Withholding the whole group was weighed, and would take every item out of search for one
late restart.

No narrower fix exists. The broker keeps only the count of the dropped records, so a gap in which item `a` was taken down looks just like one in which `b` was.
Whatever hides `a` in the first must hide it in the second, and so for every item. Later events cannot help, as a takedown is usually its item's last.

So the only rule that serves no such item hides all that the group had before the gap, and no rule both hides it and keeps the others served. That rule was weighed again, and not built.
It would empty the index for a gap that held only copies or markers, and for each restore of a backup that is older than the topic's retention.

A trial on real processes asked whether that rule could be kept from false alarms. While the node was stopped, one topic got a committed takedown and another an aborted one, and retention dropped both.
Each then began and ended at offset 2, and each left the same letter. So the rule would empty the index for an aborted transaction, or else miss the takedowns of every transactional producer.

Three ways to hide were examined in the code, and none was built:

| Way | What stands against it |
|---|---|
| Close the cluster, as a restore does | That is refused while an index is built, ends the way back to the last configuration, and stops backups. |
| Withdraw the group's values | Outside the owner that hides nothing. In the owner only a higher version serves an item again, so an import is no way out. |
| A hold on every item | It takes a write for each item, and another at the discard, and misses items whose owner comes later. |

The advice fell short: an import removes no item, so a missed delete outlasted it. The manual now says to send the deletes again.

## The test

`KafkaTest.eventsThatTheBrokerDroppedUnreadPauseTheSourceUntilTheirLetterIsDiscarded`, for the state.

## The cost

The cluster is unhealthy until an operator acts.

## How it ended in 0.5.0

The loss opens a gap, which closes searches and gets until a reload ends it or an operator accepts it ([source-state](../source-state.md)).
The gap is in the cluster map and not in the configuration, so builds, rollbacks and backups go on. The false alarm for a dropped
aborted transaction remains, and is the price. `StaleRepliesTest` replaces the case.
