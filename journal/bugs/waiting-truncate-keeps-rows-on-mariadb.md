# waiting-truncate-keeps-rows-on-mariadb

Status: fixed
Rank: 1

On MariaDB, a `TRUNCATE` that had waited for a lock left the rows served that were changed meanwhile.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium, and a topic of three partitions.

## The cause

MariaDB dates a statement by its start. Those rows had a lower position and a later time, so they passed for the rows of a later log.

## The fix

Where the server counts whole seconds, a truncation may have lasted until Connect sent it. Against a change up to that time the position alone decides, in the sweep and under the floor (`Truncation.against`).
That does not hold once a new log is known to have started since.

The position cannot decide without that bound: a move whose rows all have new ids starts no epoch, and a truncation that is read again would withdraw them.

## The test

`KafkaTruncationTest.truncationEndsTheRowsThatItHasWaitedFor`

## The cost

A floor holds one more number, which 0.5.0 ignores.
