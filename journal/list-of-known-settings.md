# A list of what is known to be right through Debezium

## The problem

Release 0.6.0 had a list of bad connector settings. Testers with real Debezium then got takedowns served under a healthy status from a partitioned table, an unlogged one,
a generated column, a replica identity, MariaDB's `uuid`, a compressed log and a table that was dropped from the connector. Most of those show in neither the topic nor the connector's settings.
The list also closed searches for a transform that concerned another table.

## The decision

A new source needs Kafka Connect's address and a read-only login, or says `unchecked: true`. The package `capture` holds lists of good settings and shapes, and each finding is of one of three kinds.

| Kind | A new source | A running one | Why |
|---|---|---|---|
| Known to lose changes | Refused | A gap | As in 0.6.0 |
| Not listed | Refused, unless waived | A problem, and a comparison | Closing a cluster that has lost nothing is a bug too |
| Cannot be seen | Accepted | A problem | Nodes, databases and connectors start in any order |

Debezium 3.7.1 defines 175 settings for the three connectors. They were read from its own classes, and sorted into those that may have any value, those that need a listed value, and those that are judged by table.
Any other key is unlisted, so a setting that a later Debezium adds is refused until someone has tried it.

## Options

| Question | Options | Chosen |
|---|---|---|
| Partitioned tables | Demand `publish.via.partition.root=true` of every connector. Or ask the database under which name each partition is published | The second. The first refuses every connector with plain tables, and is no proof, since the setting counts only when Debezium creates the publication. The second also covers unlogged tables, row filters and routed partitions with one query |
| Which table a topic holds | Parse the topic's name. Or send each table of the catalog through the connector's routers | The second, with the name as the fallback. A router cannot be inverted, and Kafka's names have an underscore for every odd character |
| The driver for MySQL | MySQL's own is under the GPL. MariaDB's is under the LGPL, and speaks to both | MariaDB's, as an unchanged jar |
| `bigint unsigned` ids | Refuse them unless the mode is `precise`. Or look for a value above 2^63 through the index | The second. Such ids are the default of common frameworks, and the mode changes the topic for all its other readers |
| A source in force without a login | A problem in `status`, or a note | A note. A problem would fail `status --check` at the end of every upgrade, though nothing had changed |
| A task that does not run | A gap, or a watermark that stands still | The watermark. It needs no stored state, ends by itself, and `max_lag_ms` counts it |
| The cost of that in lag | Take each answer as proof of the past only, which adds up to a second to every source's lag. Or let a good answer hold for two seconds | The second. A Connect that hangs is then marked after seven seconds, and not five |

## How it was shown

- `DebeziumListTest` passed on PostgreSQL 15 and 18, MariaDB 10.11 and MySQL 9.6. With the database's check, the watch of the tasks and the test for dropped tables taken out, the 15 tests of them that were run failed.
- 51 earlier cases with real Debezium were right with `unchecked: true`. With a login in its place, the list refused one, rightly: its login could not read its table.
  Three more had no verdict for other reasons, and 47 were right.
- A node of 0.6.0 with a vouched lossy setting was upgraded. The login was refused before the finish and accepted after it, the vouching held, and no search was refused.

## What stayed out, and what is weak

- `event.converting.failure.handling.mode=warn` sends NULL for a value that Debezium cannot convert. It is the default, so refusing it would refuse nearly every running connector. It is left to the comparison.
- The tests run three sets of ordinary settings against real servers, and every refusal with its remedy. Settings for TLS, SASL, registries, signals and metrics are listed from their definitions, and not each was run.
- A task also shows as running while it retries a database that is away, and while it works off a backlog. Only the comparison notices that.
- The server's settings are those of the login's server. Where its address differs from the connector's, a bad one is only a problem.

## Wrong guesses

- The first test created a system-versioned table of MariaDB with hidden period columns while Debezium streamed. Debezium's task failed on its first row, which the source now shows. The test names the columns.
- The stand-in for Connect in the older tests had no task at all, and they passed because nothing looked. It now runs.
