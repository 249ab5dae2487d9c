# Rows that ride in the log

## The problem

Each of a shard's three replicas decides every change, so each needs the item's row. On 24 machines with 6 million items a shard, few rows are in memory.
Profiles gave `ReadAhead.fill` 20% of all CPU, on leaders and followers alike. A restarted node read the same rows again as it replayed its log.

## Options

| Option | |
|---|---|
| A log of effects: the leader decides, and followers write blindly | Not built. Deciding is cheap: on three nodes flat out, all applying is 6.3% of the CPU, of which the rules are 1.8%, and a third of that is the leader's. The leader would have to decide before the commit, and so hold state that it can take back. Debts, links, writers' seqs and splits would each need a second codec |
| Send the rows to the followers beside the log | Not built. It costs no log, but helps no replay, and a message outside the log can come from another history |
| Batch the reads | Not built. RocksDB's Java interface does not tell where a block lies, so the node cannot ask the kernel for many at once |
| **The rows that the leader had to read ride in its next entry** | Chosen. [An earlier design](reading-ahead.md) turned this down for the entries' size, before the price of a read was known |

A warm shard carries nothing. The rules and the stored format are unchanged, and an entry without rows is applied as before.

## Why nothing is stale

An entry names the sequence at which its rows were copied. A replica looks at them once the entry is committed, perhaps eight entries early, and only puts them into its cache.

- If the replica is not yet at that sequence, it takes only rows whose last change it has applied. Those are the same at both sequences.
- If it is past that sequence, as after a proposal that timed out and was committed all the same, the rule for any read applies. A row that has changed since is cached until the store has it, and then no carried row is taken.
- A row that a split has handed over is not carried, because it leaves the store without a sequence of its own.

`CarriedRowsTest` fails without either of the first two rules. The third has no test of its own, beyond the simulator's splits.

## What it gains and costs

In `ReadAheadTest`, 900 changes to cold rows on three simulated nodes took 2,700 reads of the stores before, and take 900 now. Replaying them after a crash of all nodes takes none.
Large values are not carried, so a patch or a resend of one is still read on each replica.

A row of the benchmark has about 300 bytes, so an entry of cold live changes is about three times as large, and one of bulk scores ten times. A leader keeps a bounded log for a member that is away, and past that the member needs a copy of the store.
So rows stop riding once a quarter of that bound is used, and a member may be away at least three quarters as long as before. An entry carries at most 1 MB of rows.
