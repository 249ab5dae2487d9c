# Room in the test run

A full run took from 31 to 60 of its 90 minutes on 32 cores. The testbed's tests began only after every other module's had ended, and ran on five JVMs that mostly waited.

`bin/test` now builds once without checks, and runs the testbed on one JVM for each three cores and 8 GiB. Beside that, a copy of the tree gets the formatter, Error Prone, NullAway and the other modules' tests.
Two builds in one tree would write the same files, and Maven cannot run a module's tests while it goes on to the next. Every test has a limit of 15 minutes unless it states its own. No test was dropped or changed.

On eight cores that were shared with other builds, and with four JVMs, the 3,611 tests took 48 minutes. `SimulationTest` took 1,083 s of that, `RestoreTest` 621 s and `DebeziumRandomTest` 554 s.
Sharing Kafka and PostgreSQL among classes, and shortening the connectors' timers, were not tried.

On 32 cores, with other work beside it, a run of 3,977 tests took 25 minutes. Four of those went to the open bugs, of which a dozen got no verdict.
`DebeziumRandomTest` and `KafkaReloadTest` begin late, and run alone for the last minutes.
