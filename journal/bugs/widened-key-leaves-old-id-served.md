# widened-key-leaves-old-id-served

Status: fixed
Rank: 2

After a key column went from `int` to `bigint`, an update of an id outside the key left the old item served, and a delete closed searches.

## Who found it, and how it showed

A tester, a model, altered the key of a PostgreSQL table whose events carry their schemas, and then changed a row's slug.

## The cause

`FormerIds` looked for the row's last event by the bytes of its key, which include the schema.

## The fix

Within one table it compares the key's columns and values. If that finds nothing for a new id, and the table's earlier keys had other columns or logical types, it opens a gap.

## The test

`DebeziumKeysTest.formerIdIsFoundAfterTheKeyIsWidened` and `newIdUnderOtherKeyColumnsIsAGap`.

## The cost

That search now parses each key of the topic, twice. This was not measured.
