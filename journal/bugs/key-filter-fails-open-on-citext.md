# key-filter-fails-open-on-citext

Status: fixed
Rank: 1

With the control leader frozen, a key's filter on a `citext` column let forbidden items through.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The first 6 to 8 replies of a gateway that had had no filtered read held the forbidden item.

## The cause

`FoldedFields` began empty, and after 250 ms went on as if no field were folded.

## The fix

A gateway reads the records at each configuration and every 10 s. If it has none of a source and cannot confirm that there is none, a filter whose spelling matters waits for up to 3 s, and then gets 503. A connector waits 3 s after it changes its record, which is as long as a copy counts as current. With an older copy, a key's negated values rule out their lower case too. A value of `hide_when` is staged as it is listed, and filters now find that spelling as well.

## The test

`FoldedFieldsTest`, which fails without the fix.

## The cost

The first start of a source with such a column takes 3 s longer. While the control group is away, a key that rules out `Adult` in a PostgreSQL column that heeds case misses `adult` too.

## What remains

Carrying the records in the map was not tried. A cut-off node has an old map as well, and an older control leader would not send them.
