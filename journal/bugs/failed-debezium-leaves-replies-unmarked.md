# failed-debezium-leaves-replies-unmarked

Status: fixed
Rank: 1

While Debezium's task had failed, takedowns were served in unmarked replies, and the cluster was healthy.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium and a real database. A column of 1.5 MB failed the task.

## The cause

A source counted as current once it had read its topic. The watch of the settings saw that no connector ran, and dropped that exception.

## The fix

With `connect`, `TaskWatch` asks Kafka Connect each second, and the source's watermark goes no further than the tasks were seen to run.
A paused, stopped or deleted connector, and a Connect that is away, count the same. Nothing closes.

## The test

`DebeziumListTest.failedTaskLeavesTheSourceBehindUntilItRunsAgain`.

## The cost

One request a second for each source. Replies are marked while only Connect's API is away. After an outage the mark stays for as long as the outage took, up to ten seconds,
and a backlog that takes Debezium longer than that is unmarked again.
