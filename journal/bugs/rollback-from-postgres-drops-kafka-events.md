# rollback-from-postgres-drops-kafka-events

Status: fixed
Rank: 1

After a group had been filled from PostgreSQL, its topic's events were dropped in silence.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The group was moved to a table and rolled back, and the next takedown was never applied.

## The cause

The PostgreSQL connector numbers its changes above whatever it finds, and nothing did so on the way back.

## The fix

Once it no longer fills a group, `FormerTables` counts its versions as the lowest for live writes, and refuses a bulk row that would lose to one. It knows them by their shape: three parts, with a position in the log second, and no place in a topic. See [one order](../one-order.md) for the rule.

## The test

`VersionUnitsTest.topicTakesOverAGroupFromPostgres`.

## The cost

While the topic catches up, its events replace the table's values, though those may be newer. After a further change of configuration, only the shape is left to go by. HTTP writers then still lose, and are told so, and so does a topic whose own versions have three or four parts, in silence.
Groups of children are left out, and were not tried. The case was run with `--yes` added to its `config apply` and `config rollback`, which a first read now asks for.
