# Rising cells

## The problem

In 0.6.0 a delete decided on arrival what the id's next item might need, and destroyed the rest. Every late write had to repair that decision, so `Remnants` and `LeftDebts`
hid marks from the inner rules, ran those, and put the marks back. What they kept shared one version, one debt and one withdrawal with the present item, so each could overwrite the other's.
Five open bugs were orders of arrival that the repair had not foreseen. `FormerTables` guessed a version's writer from its shape, and let an older write win.

## The rule

**A write only raises its cell's life and version, and one place decides what is served.** It holds from `Edition.WITH_RISING_CELLS` on.

### The row's form

A cell has two parts, and no rule reads both.

| Part | What it holds | Who writes it |
|---|---|---|
| The cell itself | The value or debt of the newest life, or only a floor | The rules for one life, as before |
| `Marks.earlier`, an `EarlierWrites` | The highest writes that the cell does not hold: those of ended items, and those that a 404 has passed | `EarlierItems`, after each write |

Only a group with a time of `serve`, or with a link that can lead to a ban, has the second part. A takedown under `hide_when` stays in the cell or in `EndedLives`, which already was a maximum.

An earlier write is a life, a version, a kind (value, announcement, dead letter's hold, 404), a child's key or none, and the value cut down to its times and links.

### The order

Earlier writes form a set, from which each write drops those that it *passes*. So the set is the same in every order, and after any repeat.

- A value passes everything lower by life and then by version. A child passes only the same child, and a complete list passes all children.
- A 404 passes the announcement of its own version, and never a value. In a group that has no lookup or is not judged itself, it passes the lower announcements too.
- A write whose life is unknown passes none whose life is known, and is passed only by a higher version.

A value enters the set when it leaves its cell, whichever rule ends it, and a write that loses enters it directly. Both give the same entry, so it does not matter whether a write or its item's delete comes first.

### What is served

One function turns the set into what *binds* the present item: some fields, and whether a value is still unread. It is stored with the set, so that links and records need no large value to find it.

- Nothing binds once the group has a whole value of its own.
- Otherwise each time and link comes from the newest write that has one. A child's link binds while the item's own list names no parent.
- An announcement or a hold that nothing has passed hides the item. It also shows as the cell's debt, so that a lookup pays it.

`RecordBuilder` serves the times, and nothing else of those fields or of their parents. `Parents.of` follows the link.
A link whose parent is found harmless loses its name, and keeps its place in the order. This is the one step that depends on time: a ban that comes after that reading does not bind.

An operator ends what binds with `Change.Release` at the stamp `Cell.EARLIER_ITEMS`.

### A write that names no life

It belongs to the item that it finds. On a tombstone that is the deleted item. At or below a floor, it is the item that left the floor. The answers `deleted`, `superseded` and `invalid` are as before.

### The cut of dead cells

A value is cut down as it enters the set, in the step that ends its item. Cutting keeps all that the order needs, so it commutes with later writes, and no deleted value stays on disk longer than in 0.6.0.
Erasure also drops the keys of children that bind nothing.

### Marks of earlier releases

A remnant or a left debt of 0.6.0 is served as it stands, and is read as a set of earlier writes when its cell next changes. A bare floor is read as a harmless value at its version.

### A group that leaves PostgreSQL

The configuration records which groups a PostgreSQL source has ever filled, and a cell records that another writer has taken it over. Only a cell of such a group, without that mark, has its versions lowered.
