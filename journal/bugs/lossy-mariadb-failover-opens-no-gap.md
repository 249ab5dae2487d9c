# lossy-mariadb-failover-opens-no-gap

Status: fixed
Rank: 1

A failover of MariaDB that had lost a transaction opened no gap, so a taken-down item was served unmarked.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium.

## The cause

MariaDB numbers transactions by domain, so the next primary uses a lost one's number again. `Failovers` took any higher number for proof.

## The fix

Debezium's offset has one GTID for each domain (read in `MariaDbGtidSet`), so nothing in Connect or the topic can prove such a failover whole.
The gap now stays until a snapshot has been swept, or until `sources resume`. It names the source and closes nothing, since a lossless failover looks the same.

## The test

`DebeziumSnapshotsTest.higherNumberOfAnotherMariaDbServerProvesNothing`

## The cost

Every failover of MariaDB needs an operator to end the mark, also with `connect`.
