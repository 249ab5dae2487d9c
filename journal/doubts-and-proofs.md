# Doubts and proofs

## The problem

Release 0.5.0 had nineteen known bugs in first reads and gaps. They had two causes. Code took finding nothing for a proof: no tail, no topic, ten quiet seconds, or some connector's offset.
And each caller chose whether its gap closed searches, and had a filter of its own for the gaps that it ended.

## The rule

Each gap has a kind (`Doubt`) and a group. One switch says in which groups a kind closes searches, and which `Proof` ends it. `SourceGaps.end` takes a proof and its group, and ends nothing else.
A first read is such a gap, and `ReadProof` ends it only on evidence about each of its own topics.

The stored form did not change. The kind is the first word of the cause. Release 0.5.0 stored "accepted" for the kinds that it only named, so an operator's consent to one of those is stored as 2, which that release reads as true.
Those kinds close searches from level 4 on, and `upgrade finish` is refused while one of them would (`NewDefaults`).

A gap that `config apply` opens names the version and the index from which it counts. Otherwise the old connector could end it, or it would close searches while a second index is built.
The configuration with which a cluster is founded passes no route, so its gaps enter the map in the same step as it does.

## What was tried

- **Closing every cluster during a first read,** as child tables did (commit c69ef689). Six of six scripts then waited in vain for their new cluster's first answer, and the manual promises that answer.
  Now the gateway asks after each read whether staging has an item, and answers 503 only then. That costs one call to each shard for each read, during a first read only.
  Closing at the first write instead was not built: a gateway that had not heard yet would serve that item.
- **Leaving the gaps of padded ids out of a snapshot's open gaps,** since no reload ends them. The snapshot then spared other writers' values without its question, and `StoredPaddedIdTest` failed.
- **Asking the lookup before each new item is staged** was weighed against following the notices, and not built. It would leave no moment in which a later item is served, but would tie every write of the owner to the lookup's health for good.

## Imports

Six bugs had one cause: an import's effects counted from when they applied, or by versions that order nothing. The rule is that all of them count from the export's fence: rows, marks and withdrawals.
Refusing imports into a group that a log orders was weighed and not built, since an import is the remedy for a topic whose snapshot has expired.
Two fences with no write to a shard between them are equal there. An older export's mark then keeps a row until the next import, though it ends no gap.

## Leads that were settled

- An owner without lives is an obstacle to `upgrade finish` (`KafkaSource.obstaclesToNewDefaults`).
- By reading: a source whose `brokers` change needs no first read. Another cluster's topic has another id, which opens a gap.
- Two more were bugs: [unlisted topics](bugs/unlisted-topic-forgets-its-offsets.md) and [lost commits](bugs/lost-commit-hides-lost-events.md).

## What it costs

A connector that starts over closes searches until its snapshot is swept. A topic of takedowns that has lost events, or has only a snapshot on demand, needs a reload or a yes. Each bug's file has its own cost.

Four older scripts now need the yes that a refusal names, and were run with it: `debezium-reinserted-takedown-lost` (`sources resume`), `added-topic-never-read`, `restore-uses-stale-kafka-checkpoint` and `reread-after-rollback-is-unmarked` (`--yes`).

## What remains

- A question about other writers' values after a truncation names its source and closes nothing, as one after a sweep does. Its letter is still what an operator answers, and the source's state follows the letters.
- Whether a snapshot was asked for by a signal is told from its events. Connect is asked only whether two topics have the same writer, and whether a snapshot has ended.
