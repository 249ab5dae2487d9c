# joined-csv-header-among-word-ids

Status: a limit
Rank: 2

In joined CSV files, a later header that shares only the id's name and moves or respells it, such as `verdict,id` after ids that are words, is imported as a row, and the rows below it are misread.

## Who found it, and how it showed

The fixer of [joined-csv-header-in-other-case](joined-csv-header-in-other-case.md), a model, as what that fix leaves. The import exits with 0.

## The cause

`verdict,id` after `ann,fine` has the form of the row `bob,id`, and `ID,Source` after ids in capitals that of `ID,Indonesia`. After numeric ids, `2024,ID,State` passes too, and so does `year,name,ID` above `2024,Germany,DE`, where the ids seem to go on.

## The attempt

`LaterHeaders` catches every header that differs in form from the rows before it. Stopping at the rest would refuse every file with Indonesia's code in it.
Files that are given to the import one by one are not affected.

No reader can do better on the case itself. `id,k`, `ann,en`, `bob,id`, `cy,fr` is a sound file of three people and their languages. It is also, byte for byte, two joined files, of which the second has the columns `bob` and `id`.
One reading must be wrong for one of the two users, and the first is the one that CSV defines. The rows below cannot decide it either, since word ids and keywords have the same form.

## The test

`TypedRowsTest.countryOrLanguageIsNoHeader` holds the reading that CSV defines. The [limits of an import](../../docs/reference/import-formats.md#limits) state it, and `LaterHeaders` gets no more refusals.

## The cost

None.
