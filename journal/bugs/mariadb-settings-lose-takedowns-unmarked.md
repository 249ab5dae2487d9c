# mariadb-settings-lose-takedowns-unmarked

Status: fixed
Rank: 2

With `log_bin_compress`, a cascade or an XA transaction that was rolled back, the topic differed from the database, and no reply said so.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium.

## The cause

MariaDB, and MySQL before 9.6, do not log what a cascade does. Debezium skipped MariaDB's compressed rows, and sent a prepared transaction that was then rolled back.
Freshet saw only the topic and Connect, so release 0.6.0 called this a limit.

## The fix

With the source's login, `MySqlTables` finds the compressed log, MySQL's `PARTIAL_JSON` and the foreign keys. A new source is refused, and a running one gets a gap.
No setting shows the XA transaction, so it is left to the comparison with the table.

## The test

`DebeziumListTest.logThatDebeziumCannotReadIsRefused` and `cascadeIsRefusedUnlessTheServerLogsIt`.

## The cost

A schema with cascades must replace them with triggers, or say `unchecked: true` and rely on the comparison.
