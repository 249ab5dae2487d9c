# csv-row-taken-for-header

Status: open
Rank: 3

A CSV row such as `v4000,ID,country` under `id,country,genre` is taken for a changed header, and stops the import with exit 2.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 imports the file.

## The cause

`CsvTable.repeatsHeader` takes a row for a header if any cell spells the id's name and half of its cells spell columns' names, in any case.

## The attempt

No code was tried. Demanding the header's exact spelling was weighed and dropped: a real header such as `reason,ID,State` would then pass in silence, and could lift a takedown. A flag that says that the file has one header is left to try. JSON Lines and Parquet are not affected.

## The test

`testbed/open-bugs/csv-row-taken-for-header`

## The cost

None.
