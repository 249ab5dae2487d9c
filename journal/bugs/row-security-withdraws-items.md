# row-security-withdraws-items

Status: fixed
Rank: 2

After row security was switched on, each edited item vanished from search, while the source said `running`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

10 of 20 items were withdrawn, and stayed so after the role was mended. Also `inheriting-table-missed-while-running`: a takedown in a new child table
was missed in silence.

## The cause

A filtered query gave no row, which was taken as proof of absence. And a running session looked only for gaps in the log, not for the other problems
that stop a start.

## The fix

Every connection sets `row_security = off`, under which a filtered query fails. Any problem now ends the session, and a child table also ends the
epoch.

## The test

`PostgresUpkeepTest.rowSecurityStopsTheSourceAndWithdrawsNothing` and `tableThatGetsAChildStopsTheSource`.

## The cost

A SQL lookup on a table with row security needs a role with `BYPASSRLS`.
