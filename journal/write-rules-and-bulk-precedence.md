# The write rules, and who wins between bulk and stream

## The problem

Two stream writers and a nightly file hit the same items. A read-modify-write loop loses updates or
storms with retries, and a file that took an hour to export overwrites that hour's edits.

## Options

| Option | Verdict |
|---|---|
| The client reads, then writes if unchanged, for every write | N colliding writers cost up to N² attempts. Kept only as `expect`, for writes that need the old value. |
| Last arrival wins, or load time as the version | The file's old row arrives last. Wrong. |
| Bulk always loses to any stream value | A nightly score could never correct a group that the stream once touched. |
| Separate bulk and stream slots, merged when read | Two values a group, and a merge rule in every reader. |
| **The source's version decides, inside the state machine** | Losing is final, so one attempt a write. Chosen. |

A bulk row's version dates from its export, not its load. Where staging numbers the group, the file has no
such version, so it carries a fence taken before the export. The cell keeps one number, the lowest
fence that may replace it: a live write sets it to its own sequence, and a bulk row to its fence. That
one comparison covers both "a live write came later" and "a newer job came first".

## What the property test forced

The test shuffles and duplicates puts, announcements, bulk rows and a delete, and expects the same
values. Thinking it through changed three rules before it first ran:

- "A tie goes to the stream" has two halves. A bulk row at the stored version loses, but a stream
  write at the version of a stored *bulk* row must also win, or the result depends on arrival order.
  So a cell remembers whether bulk wrote it.
- An announcement must leave that flag alone. The first sketch reused it to say "this debt is bulk
  work", and an announcement between the two halves of a tie then changed the winner. Announced debts
  are now always live; only derived and linked debts can be bulk.
- That tie is the one way for content to change without a higher version. A group derived from it
  must still be derived again, at a version above its last and below the next input's, so the version
  gains a part.

A delete below a later put of the owner does not commute with it, and cannot: the source has then
said both that the item is gone and that it is there. The test keeps deletes above every put.

## Resends

A high-water mark for each writer is not enough: a batch spans shards and retries arrive out of
order, so seq 3 can come after seq 9 and be new. A window by range (the last million numbers) fails
for a writer that uses timestamps as seqs. The window is by count instead: a sorted array of the last
32,768 to 65,536 applied seqs, stored as gaps. Below it the answer is `invalid`, never a guess.
