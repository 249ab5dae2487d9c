# unmapped-broken-table-ends-its-gap

Status: fixed
Rank: 2

Taking a broken table out of its source ended its gap.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

A snapshot ended every gap of its source but those on a list of exceptions.

## The fix

A proof names its group, and the snapshot gives one only for the tables that it has read. `accept-gap` ends the gap of a group that its source no longer fills. See [the rule](../doubts-and-proofs.md).

## The test

`PostgresAlterTest.gapOfABrokenTableOutlastsItsRemovalFromTheSource`.

## The cost

None.
