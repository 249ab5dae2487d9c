# parent-deleted-while-rule-is-away-loses-ban

Status: fixed
Rank: 2

After `config rollback` of a linked group's `hide_when`, a banned parent's items were served for good if its row had been deleted while the rule was away.

## Who found it

A tester, a model, on real processes.

## How it showed

The rule was removed with `--yes`, a lookup said that a banned creator was deleted, and the change was rolled back. The creator's item was served in a healthy cluster.
A creator who was deleted before the change stayed banned.

## The cause

`Absences.remove` kept a ban by the present configuration only. Tombstones and [withdrawals](rollback-loses-ban-of-withdrawn-link.md) also ask the previous one.

## The fix

A removal keeps a value that is a ban under either, and so does a last value that comes after the removal. A pardon still empties it.
A record shows a deleted parent as empty unless its own rule hides by the kept value.

## The test

`AbsencesTest.banOutlastsAParentThatIsDeletedWhileItsRuleIsAway`, `lastValueOfAParentDecidesWhileItsRuleIsAway`, and `RecordBuilderTest.banOfADeletedParentIsNotServedWhileItsRuleIsAway`.

## The cost

It is a new edition of the rules, so shards are in format 6. Earlier logs replay as they did, and a node that reads only format 5 stops at the first newer entry.

## What remains

Connectors go by the present rule. While it is away they write no dead letter for a ban that is kept, so only `explain` shows it after the rollback.
A ban that was only announced, or was a dead letter, when its parent was deleted is kept only if its value still arrives.
