# login-to-copy-of-mariadb-replaces-rows

Status: open
Rank: 2

If `database` names another MariaDB server that has the same tables and has logged more transactions, the comparison replaces the real rows with that server's, and the source counts as healthy.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium. `sources check` found no problem. A living row was withdrawn, and a row that only the other server had was served unmarked. MySQL with GTIDs was right: the comparison waited, and said why.

## The cause

`Server.hasPassed` compares sequence numbers within a domain, and unrelated servers share the domain 0. By reading, MySQL without GTIDs has the same fault if both servers have one `server_id`.

## The fix

None has been tried. A server that is no replica could be asked for `binlog_gtid_pos` at an event's file and position, which only the server that Debezium reads answers with that event's GTID.

## The test

`testbed/open-bugs/connectors/login-to-copy-of-mariadb-replaces-rows`, which is expected to fail.

## The cost

None yet.
