# Auditing search against staging while writes go on

**Problem.** Every guarantee about staleness rested on the code being right. Nothing in a running
cluster would notice a replica that had lost a row. The difficulty is that the two stores are never at
the same sequence under load: staging reads only its head, and a replica keeps a view for under a second.

**Options.** Only the last was built, so the first three are arguments and not measurements.

| Option | Why not |
|---|---|
| A running digest of each shard on both sides, compared at equal sequences | It costs every change on the hot path, needs the old large value at each write, and changes the disk format. It also sums what was applied, not what is stored now |
| Pin a snapshot and a view at one sequence for a whole pass | A slow pass would hold old files for hours |
| Compare loosely, and believe a difference that is seen twice | A hot item can differ twice by chance |
| **Pages, with the view at or past the page** | Chosen. Nothing is added to the write path, and nothing is pinned for longer than a page |

**The rule.** A page is exact at sequence P, and the replica waits for a view at V ≥ P. A record whose
own sequence is in (P, V] is a later change, and is left out. Any other record, or the lack of one, must
equal the one built from the page. So a record that claims a sequence past V is damage too. A difference
is dropped if staging is at a later configuration than the auditor, since the same row may then rightly
give another record.

**Ghosts need a second direction.** Staging orders items by hash and the index by arrival, so a range
of one is no range of the other. Counts do not work either, since a ghost and a missing item cancel. So
each page also lists 1,000 ordinals' live documents and reads those rows from staging, after the view
was taken. That checks what a search can find, and not only what the record says.

**Repair.** Patching one record is not possible, because the index skips a record that is not newer
than the one it holds, and it would trust an index that has just been caught wrong. The replica is
dropped instead. If each replica audited itself, a bug common to all would drop them all at once, so one
node audits a shard, and drops a copy only while all live ones are up to date.

**Background rate.** A scan makes the shard write its rows back early, and the reads of the second
direction run on staging's loop. So the background audit takes few, small pages: 250 rows every 10 s.

**Tests.** `PlantedDamageTest` gives real indexes wrong records of each kind, on one copy and on all
three. `AuditTest` audits three processes under puts, takedowns, announcements and deletes.
`SourceAuditTest` hides a takedown in a lookup service.

**Runs.** All on a busy machine, each once.

| What | Result |
|---|---|
| `audit` on three nodes, beside `bench --items 60000 --bulk` (4,443 changes and 95,609 bulk rows a second) | Equal, in 34 s. 84% of the records were compared, and the rest had changed under their page |
| The same cluster, quiet: 63,995 rows, three copies | 6.2 s, and about 95 µs of the nodes' CPU a row. At the background's 25 rows a second, that works out at 0.24% of a core for each auditor |
| 60 `random` and 30 `rebuild` simulator seeds, with the pause cut from 10 s to 0.3 s | 18,510 pages of a replica compared, no alarm, and every promise kept. The simulator's index lists no ordinals, so this leaves out the second direction |
| `faults --fault kill-shard-leader,wiped-disk,crash-in-rebuild --seed 1 --untimed`, with the pause cut to 0.5 s | 1,296 pages of a replica compared, no alarm, and all three pass |

**Against the sources.** A source that is ahead of staging may only have an event on its way. So the
audit waits 5 s and then announces the version: staging's own answer, `applied` or `superseded`, says
whether it was missed, and the repair is an ordinary write.

## Against the sources, all the time

An audit that runs only on request finds nothing that nobody suspects, and a stale value is by its nature
unsuspected. So it now runs by default, at 20 values a second for each group, and covers PostgreSQL tables.

**A table has no version to compare.** A lookup's reply names one, and staging's own answer to the announcement
settles every race. A row has only its values, and a difference may be a change on its way in either direction:
the log may be behind the table, and the table may be behind the log, since a commit that waits for a synchronous
standby is delivered before any query sees it.

| Option | Why not |
|---|---|
| Announce a higher version, and let the connector's row fetcher pay it | It withholds the value meanwhile, also on a false alarm, and parents have no fetcher |
| Believe a difference that is seen twice | A stalled connector, or a commit that waits for a standby, differs for as long as one likes |
| Compare inside the connector, by its watermark in memory | Only that node could audit, so a request would need routing |
| **Two marks in the log, awaited at the slot's confirmed position** | Chosen. Any node can do it, and a clean page writes nothing to the database. The driver reports every 2 s, so a repair takes up to 4 s |

Only the last was built. `PostgresAuditTest` plants damage on a real server, by turning the publication off and on
inside one transaction. It also audits under a held stream with constant updates, holds a repair back until a newer
write has landed, and audits a commit that waits for an absent standby.

**Deletes are final, so they are guarded.** A page of staging is in hash order, and so a random sample. If most of it
is gone, the audit starts a new epoch, whose sweep already knows how to ask for approval. A detached partition is the
likeliest way for rows to vanish with no event, and it may be attached again, so those rows are deleted only on request.

**Lookups** get requests and a circuit breaker of their own. On the shared ones, a source that fails for items it
does not know would have opened the breaker for owed values too.
