# login-to-copy-of-postgres-replaces-rows

Status: fixed
Rank: 2

If `database` named a copy of the PostgreSQL database on another server, the comparison replaced the real rows with the copy's, and the source counted as healthy. No release had this.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. The copy had the same database, table and publication, as a loaded dump has, and a longer log. `sources check` found no problem. A living row was withdrawn, and a row that only the copy had was served.

## The cause

Positions of two unrelated logs were compared.

## The fix

A server that is no standby must have the connector's replication slot. Otherwise no comparison starts, and the source stays named with that reason. Kafka Connect does not know the server's system identifier, which would be the exact test.

## The test

`LoginServerTest.serverWithALogOfItsOwnNeedsTheConnectorsSlot`.

## The cost

If Debezium reads a standby, the login must be to a standby too. A standby of another cluster, or a server with a slot of the same name, was believed until [addresses were compared too](login-to-copy-of-mariadb-replaces-rows.md).
