# mariadb-settings-lose-takedowns-unmarked

Status: a limit
Rank: 2

With `log_bin_compress`, a cascade or an XA transaction that is rolled back, the topic differs from the database, and no reply says so.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium.

## The cause

MySQL and MariaDB do not log what a cascade does. Debezium skipped MariaDB's compressed rows, and sent a prepared transaction that was then rolled back.

## The fix

None is possible in Freshet, which sees only the topic and Connect. Each of these leaves both exactly as a database without that change, or with a committed one, would.
The manual names all three beside Debezium's own settings. A snapshot repairs the rows.

## The test

None, since no input of Freshet's differs.

## The cost

None.
