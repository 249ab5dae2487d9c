# Rising cells

## The problem

In 0.6.0 a delete decided on arrival what the id's next item might need, and destroyed the rest. Every late write had to repair that decision, so `Remnants` and `LeftDebts`
hid marks from the inner rules, ran those, and put the marks back. What they kept shared one version, one debt and one withdrawal with the present item, so each could overwrite the other's.
Five open bugs were orders of arrival that the repair had not foreseen. `FormerTables` guessed a version's writer from its shape, and let an older write win.

## The rule

**A write only raises its cell's life and version, and one place decides what is served.** It holds from `Edition.WITH_RISING_CELLS` on.

### The row's form

A cell has two parts. The rules that decide a write's outcome read only the first.

| Part | What it holds | Who writes it |
|---|---|---|
| The cell itself | The value or debt of the newest life, or only a floor | The rules for one life, as before |
| `Marks.earlier`, an `EarlierWrites` | The highest writes that the cell does not hold: those of ended items, and those that a 404 has passed | `EarlierItems`, after each write |

Only a group with a time of `serve`, or with a link that can lead to a ban, keeps values in the second part. A looked-up group with a `hide_when` keeps its unread announcements there. A takedown under `hide_when` stays in the cell or in `EndedLives`, which already was a maximum.

An earlier write is a life, a version, a kind (value, announcement, dead letter's hold, 404), a child's key or none, and the value cut down to its times and links.

### The order

Earlier writes form a set, from which each write drops those that it *passes*. So the set is the same in every order, and after any repeat.

- A value passes everything lower by life and then by version. A child passes only the same child, and a complete list passes all children.
- A 404 passes the announcement of its own version, and never a value. In a group that has no lookup or is not judged itself, it passes the lower announcements too.
- A write whose life is unknown passes none whose life is known, and is passed only by a higher version.

A value enters the set when it leaves its cell, whichever rule ends it, and a write that loses enters it directly. Both give the same entry, so it does not matter whether a write or its item's delete comes first.

### What is served

One function turns the set into what *binds* the present item: some fields, and whether a value is still unread. It is stored with the set, so that links and records need no large value to find it.

- Nothing binds once the group has a whole value of its own. A value that [leaves a field out](bugs/partial-event-passes-late-expiry-of-deleted-item.md) passes and ends nothing in that field.
- Otherwise each time and link comes from the newest write that has one. A child's link binds while the item's own list names no parent.
- An announcement or a hold that nothing has passed hides the item. Where a lookup or a dead letter can pay it, it also shows as the cell's debt.

`RecordBuilder` serves the times, and nothing else of those fields or of their parents. `Parents.of` follows the link.
A link whose parent is found harmless loses its name, and keeps its place in the order. This is the one step that depends on time: a ban that comes after that reading does not bind.

An operator ends what binds with `Change.Release` at the stamp `Cell.EARLIER_ITEMS`.

### A write that names no life

It belongs to the item that it finds. On a tombstone that is the deleted item. At or below a floor, it is the item that left the floor. The answers `deleted`, `superseded` and `invalid` are as before.

### The cut of dead cells

A value is cut down as it enters the set, in the step that ends its item. Cutting keeps all that the order needs, so it commutes with later writes, and no deleted value stays on disk longer than in 0.6.0.
Of a child without a link only a hash of the key is kept. Erasure also drops the keys and links of the children behind a harmless first one.
The set holds at most 256 children with links, 256 without, and 16 of each other kind. The first child that has each link is always kept.

### Marks of earlier releases

A remnant or a left debt of 0.6.0 is served as it stands, and is read as a set of earlier writes when its cell next changes. A bare floor is read as a harmless value at its version.
A floor of children or of a looked-up link, and a 404 that noted no last value, pass nothing, so a late line binds in doubt. What 0.6.0 had already dropped stays dropped.

### A group that leaves PostgreSQL

The configuration records which groups a PostgreSQL source has ever filled, and a cell records that another writer has taken it over. Only a cell of such a group, without that mark, has its versions lowered.
The mark needs to know who wrote, because the connector's last changes may still be under way when the configuration changes. So each batch says whether its sender had a table fill the group.

No earlier release kept that history, and a backup has none. On such a cluster a group that left its table at the last change is still taken over. Otherwise a write that would lose to a version of that shape
is refused as `invalid`, and its group is withheld. The shape only raises the doubt, and an operator ends it by a replay or a correction. Letting such a write lose would have dropped a topic's takedowns in silence.

### Notices

A notice has the row's own version, and no longer the one in which the sender is answered. That one may be of another group or life, and so lower.

## The options

None but the last was built. The others were rejected by working the existing tests through on paper.

| Option | Why not |
|---|---|
| Keep each dead cell whole, and let `RecordBuilder` mask it | Lookups, sweeps, derivations, the audit and exports all read cells, and each would have to mask too. Deleted values would stay on disk longer |
| Hide the next item for any dead link, until the group is written | Every reused id with a harmless creator would stay hidden, which the manual rules out |
| One cell with a flag that says "ended" | An announcement or a 404 of a later life raises the cell above an earlier life's value that has yet to come. The value and the debt need an order each |
| A second part that only rises | Chosen. Outcomes and records stay as they were, so connectors and search needed no change |

So the design differs from the review's in two ways. A delete still cuts values in its own step, and not in a later pass. `Lives`, `QuotedLives`, `Inheritance` and `EarlyRows` stay, and are shared with the earlier editions,
since they decide the answers that programs rely on. `Remnants`, `LeftDebts` and `LinkingChildren` are now only in `rules/frozen`. The product's code grew, and will shrink only when that package can go.

## What a plain put costs

One thread decided puts to five groups of 4,096 rows in memory, under a configuration with a link, a derivation, a `hide_when` and a `serve`. Each figure is the median of nine rounds of 500,000 puts, after eight rounds to warm up.
The release and this build ran alternately, on a busy machine. The figures include making the change and copying the row.

| Rules | Thread's CPU for a put, three runs | Allocated |
|---|---|---|
| Release 0.6.0 | 1,243, 1,267 and 1,251 ns | 2,338 to 2,478 bytes |
| Rising cells | 690, 708 and 675 ns | 1,134 to 1,147 bytes |

A put enters `WriteRules` once and passes no lambda and no stream. It has no path of its own: `EarlierItems` returns at its first test, because the cell holds the highest write.
Most of what is left is decoding and copying the row. Bulk rows and changes on a real cluster were not timed.

## Checks

- `AnyOrderTest` shuffles histories for every way to hide, and `LateLinesTest` has the orders of the known bugs.
- `AnyLinesTest` sends senseless lines of every kind, across an upgrade, erasure and a removed group. It passed 60,000 runs once.
- The same lines, 2.4 million of them under three earlier editions, gave the same answers, rows and records in this build as in the jars of 0.6.0. That was one run, by a script that is not kept.

## Wrong guesses

- I expected the new set to mend every order. The shuffling test then found six bugs in the rules that stay, most of them around a 404 in a group with `hide_when`: see [order-around-404-matters](bugs/order-around-404-matters.md).
- Showing every unread announcement as a debt raised the cell's shown version, which `QuotedLives` takes as a sign that versions have started again. It is now shown only where somebody can pay it.
- Erasure first replaced harmless children by one empty list. That passed an older life's late ban, so their keys are hashed instead.

## Limits

- With named lives, an earlier item's child binds again if the new item's only linking child is removed. Ending it for good would depend on the order of the new item's lines.
- In a group that staging numbers, a time that is first written after the delete is still not kept.
- A ban that comes after an inherited link was read as harmless does not bind.
- Where 0.6.0 kept a link beside a 404, the version of that link is not known. A late value below the 404 that has another link then hides the item, until a newer value comes or an operator releases it.

## The fixes on three nodes

Release 0.6.0 and `a90dd02b`, which has all the first fixes of 0.7.0, took turns three times on a quiet machine of 32 cores. Each turn ran two clusters of three nodes with two cores side by side, with 500,000 items, 150 s of warming up and 30 s timed.
So this does not isolate the new rules. Every run that began passed its checks.

| | 0.6.0 | With the fixes |
|---|---|---|
| Bulk rows a second, beside 4,444 changes | 114,000; 119,000; 100,000 | 133,000; (162,000); 143,000 |
| Freshness p99 meanwhile, ms | 157; 149; 151 | 163; (164); 152 |
| Changes a second, flat out | 125,000; 131,000; 117,000 | 128,000; no run; 135,000 |
| First load, items a second | 11,100 to 12,900 | 15,000 to 15,900 |

In the second turn of the new build, one `bench` stopped before its load: `taskset` failed on a process id that had just ended. The other cluster then had the machine to itself, so its figures are in brackets, and only two turns compare.
