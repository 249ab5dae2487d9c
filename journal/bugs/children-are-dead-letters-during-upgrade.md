# children-are-dead-letters-during-upgrade

Status: fixed
Rank: 1

Every event of a Debezium child table became a dead letter, if its source had started on 0.6.0 before `upgrade finish`.

## Who found it, and how it showed

`ErasureOfEverythingTest` found it with seed 2, in both of two upgrades from the real 0.5.0. An item's list lacked a new child, and was not pending. Deletes of children were set aside too.
The letters said "holds children, so write those". It came with another fix, and was never released.

## The cause

`ImagesBefore06` was a `WriteStep`, which writes under the configuration of its own context. It lies below the children's view, whose rows have another configuration. So staging took each child's key for an item's id.

## The fix

It is a plain `Context.Writer`, and passes on its caller's configuration.

## The test

`ImagesBefore06Test`.

## The cost

None.
