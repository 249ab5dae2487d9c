# What exporters do to CSV cells

## The problem

A tester imported takedowns with the ids `101.0`, and none took effect. `\N` became a keyword, and `\t` stayed two characters.
In each case the file is also a sound CSV file that means what it says, so the bytes cannot decide.

## Options

| Option | Why, or why not |
|---|---|
| Repair silently | An id such as `1.0` or `192.168.100.200` would be changed, which is the same bug in the other direction |
| Stop only if all of the first 1,000 ids look respelled, as the tester proposed | A spreadsheet groups only the ids from 1,000 on, and R writes only the round ones as `1e+05`. So single cells count, wherever they stand |
| Stop at the first doubtful cell, and name a flag | Chosen. It is how dates and decimal marks are treated already |

Evidence from the file only ever says "this is text", which is how release 0.6.0 read it: `1.1` beside `1.0`, an empty number beside `NULL`, or `\U` beside `\n`.
The one silent reading is a cell that is exactly `\N`. `--null ''` turns it off.

`\N` is no proof of escapes. Hive and `COPY ... (FORMAT csv, NULL '\N')` write it without any. So it only makes other backslashes doubtful.

## Why the parser does not read the escapes

The CSV parser has an escape character of its own, which was not tried. It is expected to drop the backslash before any letter that it does not know, so `\N` would become `N`. It also applies outside quotes, where Spark
does not escape. A small reader therefore respells the escapes that concern the parser, and the rest are decoded cell by cell.

## Variants

Of 67 variants of one small file, as other programs would save it, none was silently misread. Those that respelled an id or a link stopped the import and named `--ids`.
One showed that `1.001E+03`, which has all its digits, was called rounded. It is now read under `--ids plain`.

## Left

Leading zeros that a spreadsheet dropped leave no trace. R writes a missing word as `NA` and the word as `"NA"`, but the parser does not tell quoted cells from others,
so `NA` stays a word in a file that has no missing number.
