# csv-row-taken-for-header

Status: fixed
Rank: 3

A CSV row such as `v4000,ID,country` under `id,country,genre` is taken for a changed header, and stops the import with exit 2.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 imports the file.

## The cause

The import took a row for a header if any cell spelt the id's name and half of its cells spelt columns' names, in any case.

## The fix

Such a row is an item if it has the header's number of cells, lacks the id's exact name, and has an id of the same make as the row before: the same text around other digits, or a hash of the same length.

Demanding the header's exact spelling alone was weighed and dropped: a real header such as `reason,ID,State` would then pass in silence, and could lift a takedown.

What remains: `bob,ID,country` cannot be told from that header. It still stops the file, as does such a row that comes first or spells `id` exactly. The message now names the way out, another name for the column of ids.

## The test

`TypedRowsTest.rowWhoseIdIsLikeTheLastIsNoHeader`, and `headerThatMovesTheIdStillStopsTheFile` for the other side.

## The cost

After numeric ids, a later header `2024,ID,State`, which moves and respells the id and puts a number in its place, is taken for a row.
