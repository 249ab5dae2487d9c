# new-hide-rule-misses-stored-spellings

Status: fixed
Rank: 1

A `hide_when` that was added, or brought back by a rollback, missed stored takedowns in another case.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. A topic and a file said `BLOCKED`, the rule listed `blocked`, and only the rows that came under the rule were hidden.

## The cause

A source respells a value by the rule of the moment, and the rule itself matched letter for letter.

## The fix

When a rule gains a value, or a backup is restored, the configuration notes the group (`LateRules`), and from then on its rule matches in any case and with any spaces around.
The note is in the stored configuration, so every replica judges an entry alike. It needs level 4, so a rule that is added before `upgrade finish` still matches as in 0.5.0.

Refusing the change was weighed: it would close the way back for a rollback. Matching loosely in every cluster would change what stored indexes mean, and need a rebuild at the upgrade.

## The test

`RollbackTest.aRuleThatIsAddedOrBroughtBackMatchesWhatWasStoredWithoutIt`.

## The cost

The stored configuration has a sixth format. In such a group, a write over HTTP or the reply of an SQL lookup also hides its item in any case.
