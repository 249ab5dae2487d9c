# resent-changes-pass-for-new-after-failover

Status: fixed
Rank: 2

Around a failover of MySQL or MariaDB that lost nothing, rows could go back, changes could be dropped, and searches could close.

## Who found it, and how it showed

`DebeziumTrial` with all faults closed searches once, with seed 5 on MySQL. Its events were not kept. Reading then found three faults, and the tests below showed each.

## The cause

- Connect resends its last changes from the new server, at other positions. Higher ones passed for new changes.
- At a lower position, a new change of its row's last second passed for a copy.
- An offset of the failover's own second counted as the new server's, though it could lie before the old one's last transactions.

## The fix

`SentBefore` marks a change whose GTID its partition has passed, and such a change counts only if it is later than its row's last. A new GTID at a lower position is dated a millisecond into its second.
A set that lacks a transaction shows a loss only if it has the new server's, or is of a later second.

A partition's very last transaction cannot be told from its copy. So if that changed one row several times, the row may go through those states again.

## The test

`DebeziumSnapshotsTest.anotherServersCopiesTakeNothingBackAndItsNextChangesCount`, and `failoverIsAGapOnlyIfTheNewServerLacksATransaction`, which now commits an early offset first.

## The cost

None.
