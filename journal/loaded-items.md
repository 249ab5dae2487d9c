# A loaded item as one thing

## The problem

A load sends an item as twelve bulk rows. Each went through all the write rules on every copy, and each rewrote the item's growing row. That was 15% of a load's CPU, and over half of the loop's.

## The options

| Way | Outcome |
|---|---|
| A new kind of change that holds a whole item | Not built. It needs a format, a new line for clients, and a second set of answers. Twelve sequences an item would have to stay, since each cell is dated by its own |
| A shortcut that makes a first cell by itself, as [in 0.5.0](first-loads.md) | Not built. It was a second copy of the rules, which each new rule had to remember |
| **Repeat the rules' own decision** | Kept |

`FirstValues` watches the rules decide the first put of each group in a batch. If they have set one cell that holds nothing but the put's version and value, that cell is the pattern for the group's other first values in the batch.
A new rule that adds a mark therefore turns the repetition off by itself. Groups that follow from others, or that others follow from, always go to the rules. `BatchApplier` then writes an item's row once for a run of such values.
Nothing that is stored or sent has changed, so no level is needed. `FirstValuesTest` holds a shard against one that gets each change alone.

## Measured

Three nodes shared four cores, with one shard and no TLS. Each figure is one run's CPU for an item after the first 350,000, without the compiler.

| | The loop of a follower | The leader's | All threads of all nodes |
|---|---|---|---|
| Before, up to 700,000 items | 23 and 25 µs | 30 µs | 269 µs |
| After, up to 900,000 | 14 and 15 µs | 22 µs | 239 µs |

What is left is flat. On real machines, a follower spent 41% on the index, 16% in its loop, 12% on HTTP and 11% on writing staging's tables, and no method had over 3%. So the next gain came from [not doing the work on every machine](closed-loads.md).

## Through `import`

One run imported a million CSV rows of 33 words into one node in 19 s. The command took 10 µs a row, 6 of them on its one reading thread, and the node took 47. So one command can send about 170,000 rows a second.
It keeps six batches of at most 1 MiB open, so on a fleet, where a batch takes a second, it should be held to about 25,000. That is arithmetic, and is the next thing to mend. PostgreSQL, long texts, links and children were not timed.

## Not done

- **Values are still packed on each copy, and again for the index.** Numbering words costs about 3.5 µs each time, and a vector 1 µs. Each store has its own vocabulary, so packing once needs one that goes through the log.
- A connector's rows carry their place in a log, so each meets the rules. So does an owner's group that holds a link.
- Each line still gets its own answer, which costs the gateway about 1% of the load.
- The pattern is learnt anew in each batch, which costs a tenth of what it saves.
