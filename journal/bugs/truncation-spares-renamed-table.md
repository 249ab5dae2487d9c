# truncation-spares-renamed-table

Status: open
Rank: 2

If a table is renamed but keeps its Debezium topic, a later truncation leaves the rows that were last sent under the old name served, with no dead letter.

## Who found it

The fixer of the Kafka finds, a model, by reading. Its case then showed it on real processes, with events that the script writes.

## How it showed

The truncated row was still served after 15 s. With the old name it went.

## The cause

A truncation [spares other tables](truncation-withdraws-other-tables-rows.md), and no event says that a table was renamed. 0.3.0 withdrew nothing at a truncation, but left a letter.

## The attempt

None was built yet. One was weighed: ask the operator about a table whose events all precede those of the truncated one. That also asks about the older partitions of a table,
and a yes would withdraw those, so the question must name the table.

## The test

`testbed/open-bugs/truncation-spares-renamed-table`

## The cost

None.
