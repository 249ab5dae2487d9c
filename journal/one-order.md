# One order of lives and versions

## The problem

[Lives](lives.md) had been added to some paths and not to others. Debts, 404s, the audit, reloads and children compared versions alone, and a value that named no life was of no life at all.
Testers, all models, showed some twenty bugs from that, and two from versions that counted different things.

## The rule

Writes are ordered by life and then by version. A value that names no life is of the life that its item had. Times count microseconds, and a write that would compare two units is refused.

`LifeVersion` is the comparison for debts, replies and the audit. In staging, `Lives` and `QuotedLives` settle the life before any other rule sees a version.
A change still carries its life as a wrapper. Putting it into each of some twenty kinds of change would have touched every connector, so the types do not yet stop a new path from dropping it.
`around` and `placedAt` keep the life, and connectors no longer take a placed change apart by hand. The next step is a type of its own for what staging accepts, which a bare change does not have. About 120 files pass lists of changes.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| When does a value without a life get one? | When its id passes on. Until then it is read from the owner's cell | At each write, which costs bytes in every cell and misses stored values |
| A reply without a life, where versions have started again | It counts from the primary, or after `lag_ms` | Never to count it, which breaks lookups that followed the manual |
| An ended life's blocks among children | A hash of each key, beside the list | Leaving them in the list, where the old life could lift the new one's block |
| A Kafka event between a delete and a creation | It counts for the next item | A dead letter, which every late event of every deleted item would become |
| Another group's put without a life, where versions have started again | `invalid` up to the version that the earlier life reached, but for a takedown | To note each such put, as the owner does, which misses an export without lives of a stream with them |
| A put with a life, for an id whose deleted item never named one | It is `deleted`, unless it is a creation above the tombstone | To start a new item. It may be the deleted item's own row, from an export that has lives |
| How is a mix of units seen? | By size: one version fits 1990 to 2100 in microseconds, and the other in another unit | A unit in each version, which no bare integer or stored version has |
| How is a group converted? | A setting, applied to each cell at its next change | A command that rewrites every row. Writers of bare integers would have to change at that same moment |

Size can mislead. A counter between 0.6 and 4.1 billion that gives way to times is refused as seconds, and needs a live correction. Positions in Debezium's logs are left out of the check.

## What the model found

`LivesModelTest` shuffles and repeats puts, bulk rows, reloaded rows, replies, corrections, replays, removals, announcements, deletes and children of three lives, with restores between them.
It failed three times on the first version of these rules, each time for a mistake that the rules of 0.5.0 have too, by reading:

- An ended life's correction was not remembered, so its announcement made a debt again.
- The next item's removal did not outlast the tombstone, so a late copy of the value before it won.
- An ended life's replayed takedown passed its own lifting.

## The upgrade

One real node of 0.5.0 read a topic in milliseconds, and was upgraded. A resent event lost, a later one and a bare integer over HTTP won, and an import of ISO times was refused.
After `version_unit`, the old export and the resent event lost, and a later event and a later export won. That was one run.

## Not done

- A group whose `paths.version` is changed to a column with lower values still drops its events as `superseded`, unless the units differ.
- A copy of a takedown that an earlier item has lifted counts for the new item if it names no life. See [resent-approval-lifts-next-lifes-takedown](bugs/resent-approval-lifts-next-lifes-takedown.md).
- [late-copy-undoes-correction](bugs/late-copy-undoes-correction.md) remembers only the writes that corrections replaced.

`PlainPuts` is gone too: see [plain puts](plain-puts.md#removed).
