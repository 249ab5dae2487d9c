# Rules are a stored format

## The problem

One replica may have stored an entry's effect before an upgrade, while another replays that entry after it. If a mended rule gives another row, or takes
another sequence, the two differ for good. The log's hash covers entries and not results, so nothing would notice.

## The choice

Each entry names its format, and each format has its `Edition` of the rules. Whatever alters a row, a sequence, a writer's window or a link's key asks the edition.
That includes the check of a converted value. Answers and leaders need no edition, and neither does a refusal that used to stop every replica.

`ReleasedLogsTest` guards this. It replays logs that releases 0.3.0 and 0.4.0 wrote, and compares each sequence and, every 16 entries, all that is stored. Logs of simulated
clusters bring splits, and made-up ones bring every kind of change on a few rows, with changes of configuration and rollbacks between them.

New marks are written after the old ones, so a cell of 0.3.0 keeps its bytes. The folder's format rises before any other file is written, so that earlier releases refuse it.

## What the edition of 0.4.0 adds

| Kind or mark | Why |
|---|---|
| A change with a place; the places of the last delete, the last creation and the value | [An event has one effect](places.md) |
| A removal; the mark that a row is gone | An empty value could not be told from a row of nulls, and it lifted bans |
| A fetched value, with the version that was announced | A lookup may be ahead of a delete in its stream |
| The fields that a batch's sender knew | A value that lacks a newer field has not left it empty |

Format 5 differs from format 4 in one rule: [what a withdrawal keeps for a rollback](bugs/rollback-loses-ban-of-withdrawn-link.md).
Format 6 adds [the ban that a parent's removal keeps for one](bugs/parent-deleted-while-rule-is-away-loses-ban.md), and a mark for [the write that a correction replaced](bugs/late-copy-undoes-correction.md).

## A wrong guess

A delete that a lookup had overtaken was first given the effect that it would have had in order. A tester showed at once that this erases a living item after the usual first load:
an import, and then a stream from before the export. Where it is in doubt whose values they are, they now stay.
