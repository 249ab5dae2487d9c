# login-to-copy-of-mariadb-replaces-rows

Status: fixed
Rank: 2

If `database` named another MariaDB server that had the same tables and had logged more transactions, the comparison replaced the real rows with that server's, and the source counted as healthy.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. `sources check` found no problem. A living row was withdrawn, and a row that only the other server had was served unmarked. MySQL with GTIDs was right: the comparison waited, and said why.

## The cause

`Server.hasPassed` compares sequence numbers within a domain, and unrelated servers share the domain 0. By reading, MySQL without GTIDs has the same fault if both servers have one `server_id`.

## The fix

No comparison starts, and a new source is refused, unless the login is known to reach the connector's own database. `SameDatabase` has the one rule for every kind of server:
the login has the connector's address, or its server says that it follows that address, or `same_database` lists both. This also covers MySQL without GTIDs, a standby of another PostgreSQL cluster,
and a copy of PostgreSQL that has a slot of the same name.

Evidence from the logs was weighed and not built. MariaDB's `binlog_gtid_pos` agrees on two servers that one script has filled. A cloned disk keeps MySQL's UUID and PostgreSQL's system identifier.
MySQL without GTIDs and a standby of PostgreSQL offer a read-only login no such evidence at all.

## The test

`ComparisonTest.loginToACopyThatHasLoggedMoreReplacesNoRow`, and `SameDatabaseTest` for each kind of server and its replicas.

## The cost

One more line if Kafka Connect and Freshet know the server by different names. The refusal gives that line. One name that leads Kafka Connect and Freshet to different servers is still believed, if the positions in their logs do not contradict it.
