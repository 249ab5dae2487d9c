# Keeping the suite steady

A test that had passed on one machine failed in CI. It was a fault of the product, which has [its own file](bugs/large-records-exhaust-heap.md).
Passing said little there: twelve runs of twelve passed with the heap nine tenths full. The collector's log showed the missing slack in the first run.

## Ports

Five test JVMs run side by side, and each picked ports at random among those that nobody listened on. A server leaves its port free while it starts, and while a test has it killed.
Two clusters of three nodes overlap in 15 of 5,000 picks, and the suite starts clusters by the hundred. No failure is known to have come from this; it was found by reading.

`Ports.claim` now holds the UDP port of the same number, which no server here uses. Lock files would need a shared folder that every user may write, and a range for each fork would not keep two suites apart.
A process keeps its last 100 claims, so the range does not fill up.

`StaleRepliesTest` later failed once, because another process had taken the port of a node that it had killed. `GrowthTest` was running just then, and it gave its fourth and fifth node ports that nobody had claimed.
That it took this very port is inferred, since its own were not logged. It now claims the ports of all five first.

## Ordering the longest classes first

It was not done. The testbed's 124 classes took 5,102 s on five JVMs, so no order could end before 1,020 s, and the module took 1,194 s with its compilation.
That is at most a tenth of the suite, and it would run the five heaviest classes at the same moment.

## The client's tests and the clock

Two cases of `GatewaysTest` count requests exactly, and so assumed that none takes 250 ms, after which the client rightly asks a second gateway. On a busy machine they failed.
The rotation now takes its clock as an argument, and those cases stop it. Their assertions are as they were. Excusing slow requests would have left them checking least on the slowest machines.
At a load average of about 250, the class failed 11 of 12 runs before that, and none of 12 after.

One of those 11 failures was in the case of a slow cluster, whose gateways seem silent if a health check takes 200 ms. Its clock now runs five times slower.
With still less CPU the class failed twice more, probably because connecting took over the client's 3 s. That limit does not follow the clock.

## What a starved machine still breaks

Twenty-eight classes, most of them new in this release, were run at a load average of 200 to 300, where a node got about a fifth of a core and took up to a minute to start.
No run reported a wrong answer. These failed, and their limits were left as they are:

| Test | How |
|---|---|
| `RollingUpgradeTest`, `SightUnderFaultsTest` | The cluster was not healthy within two minutes. The nodes' logs show election after election. |
| `NormalisedSchemaTest` | One case reached its limit of 900 s. |
| `S3Test` | It had not ended after over 20 minutes, and was stopped. |

Two older tests failed once each under like loads. In `SmallHeapTest`, the conflicts were answered `unavailable`, as an `expect` is that takes over a second.
In `DriverTest`, six queries of a rehearsal failed, which had taken 177 s in place of a few.

## Records that changed during an erasure

`ErasureOfEverythingTest` failed in 3 of 17 runs by [a bug](bugs/next-item-forgets-refused-row.md). Its set-up now updates the refused rows once more, which avoids that bug.
Its assertions are the same. Nobody else has checked that change. The bug is now fixed, and the update remains.

## A server that was ended twice

One run of `DebeziumTrial` hung while it closed a PostgreSQL that a move had closed minutes before. Its process id had gone to another program's thread, and `Process.onExit` waits for whatever has the id.
`Process.descendants` goes by the id too, so `ServerProcess` could have killed a stranger's children, such as another test's servers. That was read in the JDK's source, and not seen.
With 32,768 ids, a busy machine uses them all within minutes. `ServerProcess`, `PeerProcesses` and `HelmChartTest` now leave a process alone once it has ended. No test forces an id's reuse.

## A full run at a load average above 100

Five of 4,220 tests failed while eight other jobs used the same cores.

| Test | Cause | What was done |
|---|---|---|
| `KafkaDoubtsTest` | [A race in the product](bugs/question-ends-before-its-letter.md) | Fixed |
| `ParentSourcesTest` | `JsonServer` answered from another thread while its client hung up, which trips an assertion in Vert.x | It answers on the connection's thread |
| `SameRankingTest` | Some lines of its load were answered `unavailable` | `Caller.load` sends them again, up to five times, and asserts that all are stored |
| `SourceAuditTest` | Four lookups got no answer in 2 s. That the stand-in's queue of 50 connections overflowed is a guess | The queue holds 1,024 |
| `NormalisedSchemaTest` | It reached its limit of 900 s, where an idle machine needs 280 s | Nothing |

`AuditTest` once counted 6,022 of its 8,000 rows. A wait for the cut was the wrong cure, since an audit reads staging. A model that had not written that wait
reproduced a short count: the test ignored its load's answer, which had `unavailable` lines. It uses `Caller.load` too.

`ConsoleTest.jobsStayScrolledWhileOneFailsWithItsReason` failed once on a machine with a load average of 200. The page kept refreshing, and never showed the job's second report, whose answer the test had ignored.
That the node refused it for the moment is a guess. The test now sends a report again after a 429 or a 5xx, as an importer does, and prints any other refusal.

`OutsideClientsTest.theSearchkitPageWorksInABrowser` once found no highlights. It had waited only for the count of hits, and the page searches at each key, so it probably read the answer to a part of the word. It now waits for the same ten highlights.

## A folder that could not be deleted

`DebeziumListTest` once failed with "Failed to close extension context", which is JUnit failing to delete a test's folder. Letting JUnit ignore that would have hidden [a fault of the product](bugs/stopped-comparison-goes-on.md): a stopped comparison ran on.
Forty repeats all passed. A line that printed each thread that outlived its `Task` showed the fault in 38 of them, so look for the state that makes a failure possible, and not for the failure.

## A repair that was not counted

The audit of a lookup counted a repair only if staging answered `applied`. A write that is slow is sent twice, and may then be answered `duplicate`. That this happened in the one failure of `ParentSourcesTest` is inferred.
The audit now reads the rows again just before it writes, and counts what they still lack, as that of tables does. `LookupTest` applies the write twice, and fails without the change.

## Nodes that outlived their command

At a load average above 100, `ProcessesTest` got `unavailable` for a write just after all its nodes were killed and served again. Its logs were deleted, so the cause is not known.
A like cluster at a load average of 200 changed each shard's leader three to five times in its first 20 s, which would explain it. The assertion is as it was, and now prints the reason.

JUnit then failed to delete that test's folder. `LocalCluster` had waited only for the killed command, whose nodes end a moment after it. It now waits for them too. A test that fails now leaves its folder, with the nodes' logs.

## A doubt that ended by its proof

`KafkaDoubtsTest.noDoubtEndsByTheWay` plants a doubt of each kind just after its source has started. Once, the source's first scan for other spellings ended after that, and rightly ended its doubt.
The test now plants them once that scan is recorded. Its assertions are the same.

At a load average of 130, `ProcessesTest`'s first write was once answered `duplicate`. Its kept log shows every leader moving to one node at about that time, so the gateway probably sent the write twice, as it may. Nothing was changed.
In that run `FaultsTest` saw `freshet recover` refuse, since no leader of a shard answered, while `status` later said that every shard had its majority. It had [met an election](bugs/recovery-refused-during-election.md).
