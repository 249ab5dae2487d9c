# mass-update-then-delete-bans-items

Status: fixed
Rank: 2

If over 20,000 parents with a generated column were updated and then deleted, or the connector restarted in between, their items stayed hidden, though none was banned.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

One transaction anonymised 25,000 creators and deleted them. Their videos vanished, with dead letters about bans. With 15,000 all were served.

## The cause

The fix of [updated-then-deleted-parent-bans-items](updated-then-deleted-parent-bans-items.md) remembered in the connector's heap that an announced row held no ban.
Once that was forgotten, the delete kept the debt as a possible ban.

## The fix

The announced version carries that fact, as one bit beside the transaction's id, so it lasts as long as the debt. Before a parent's delete, `HarmlessDebts` reads its cell
and ends such a debt. The connector now remembers only bans, and forgetting one shows nothing.

Keeping a transaction's update and delete together would have mended only the case of one transaction.

## The test

`PostgresItemsTest.parentThatTheLogShowedUnbannedStaysSoIfItsDeleteComesAfterARestart`.

## The cost

One more read for each deleted parent whose ban would outlast it. The fourth part of such a parent's version may be 2^32 higher.
