# One table of conversions

## The problem

Release 0.4.0 converted values in four places: `SqlText` for the PostgreSQL connector and SQL lookups, `Envelope.asFor` for Debezium, `Cells` for files,
and not at all for plain events and HTTP lookups. Testers, all models, found six bugs with real Debezium's records, each a value that one way in knew and another did not.
A padded or `jsonb` takedown hid nothing, an integer could not fill a link, and `infinity` was a dead letter.

## Options

| Option | Result |
|---|---|
| Add the missing cases to `Envelope.asFor` | Not built. It is a second copy of `SqlText`, and Avro would be a third. |
| Decode everything to Java objects, and print those for keywords | Not built. The connector's stored keywords would change their spelling, and users' filters with them. |
| Each way in gives a kind of column and the value's text; one table converts | Chosen. The connector already has that form, and Debezium's encodings map to it in one class. |

Values that already have the field's JSON type pass by the text, so counters and vectors are not parsed twice. No timing was taken.

## What real servers showed

`ColumnTypesTest` sends about 100 pairs of column and field from PostgreSQL, and 44 from MySQL or MariaDB, through snapshots and streams.

- With `ExtractNewRecordState` and the converter's recommended settings, a delete is no tombstone. It is the text `null`, or a schema with a null payload.
  Each was a dead letter that named no item, so the item stayed served. No case had shown this.
- `paths.key: id` did not find the id in a key with its schema.
- MariaDB's JSON has the schema of any string, so "with schemas the type is known" was a wrong guess.
- Infinite times have four encodings: words, two counts of days, counts near 2^63, and years of seven or nine digits.
- Debezium cannot encode a `numeric` NaN as a decimal. It sends null, or stops if it is told to fail on such values.

## Where the source does not say

| Doubt | Choice | Cost |
|---|---|---|
| Does the column ignore case or padding? | For `hide_when`, yes | `Blocked` hides under `[blocked]` even where the source tells them apart. The other error serves a takedown. |
| Is a keyword a `char(n)`? | Yes, from Debezium | A `varchar` loses real trailing spaces, unless source types are propagated. Otherwise every filter on a `char(n)` would miss. |
| Is an id a `char(n)`? | No | Stripping would rename stored items, and their deletes would miss them. Links must match ids, so they stay too. |
| Is a string JSON? | For `json` and `keyword` fields, if it parses | Without schemas, the text `[2024]` becomes a list. |
| Is a string of digits a number, or a decimal in base64? | A number | Without schemas, a rare negative decimal is misread. Nearly all others of its column are dead letters, so the setting gets noticed. Refusing digits would refuse `decimal.handling.mode=string`. |

One spelling of booleans, bytes and times in keywords was dropped for the same reason as the second option. `hide_when` takes either spelling of a boolean.

A row that is read again at its stored version may now convert otherwise. `Respellings` keeps the common cases from being conflicts, but never where only the new reading hides the item.
The connector takes a new snapshot of a table whose text or JSON it now spells otherwise.

## Files as users save them

A CSV and a JSON Lines sample were saved in 132 other ways. None was misread, and each refusal named its cause.
Two forms were then added: a dataframe's `inf`, and a takedown with a space before it.
