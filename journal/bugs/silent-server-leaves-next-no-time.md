# silent-server-leaves-next-no-time

Status: fixed
Rank: 2

If the first server of a PostgreSQL URL was silent, the next had a millisecond to accept the connection, so a failover was not followed over a real network.

## Who found it

A model that was fixing other bugs, when a test failed.

## How it showed

`SqlLookupTest.silentServerLeavesTimeForTheNextInTheUrl` failed once, with a `SocketTimeoutException` that had no message. On an idle loopback a
millisecond is enough.

## The cause

The driver (42.7.15) counts `connectTimeout` from the start of the whole attempt, and gives 1 ms once it has passed.

## The fix

`SocketsWithOwnTimeout` gives each connection the whole timeout.

## The test

`SqlLookupTest.serverAfterASilentOneHasItsOwnTimeToAccept`.

## The cost

None. A URL with a `socketFactory` of its own has the driver's rule.

## Wrong guesses

First that the driver remembered the sound server as failed, from the test before. The missing message pointed to a timeout that had passed before the
call.
