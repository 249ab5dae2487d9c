# bytea-output-renames-items

Status: fixed
Rank: 2

A change of the server's `bytea_output` gave every item another id, so deletes were missed and takedowns lifted.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

A deleted row was still served, an edited one twice, and after the audit a taken-down one too.

## The cause

Connections pinned only the time zone and the digits of floats.

## The fix

They pin `bytea_output` and `IntervalStyle` too. `lc_monetary` also decides what an amount means, so it is not pinned, and a change of it starts a new
epoch if `money` is mapped.

## The test

`PostgresUpkeepTest.textOfAValueDoesNotDependOnTheServersSettings`. No test changes `lc_monetary`.

## The cost

Values and ids that were staged under other settings change once, at the upgrade.
