# csv-braces-no-flag

Status: open
Rank: 3

A CSV file with keywords such as `{GUID}` beside a column of `a|b` lists is refused under every flag that reads those lists, though 0.3.0 imports it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 is right.

## The cause

An enclosed word counted as text only among bare keywords, and one flag speaks for all columns.

## The attempt

Taking such a cell for text under a separator without a comma was built and dropped: PostgreSQL's `{taken_down}` would again be stored as written, and hide nothing.
The message no longer advises `--list-separator ''`, which stored each list as one keyword, but JSON Lines. Left to try: let the flag name a column.

## The test

`WrittenListsTest` for the message, and `testbed/open-bugs/csv-braces-no-flag`.

## The cost

None.
