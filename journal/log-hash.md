# Telling two histories apart

**The problem.** A sequence counts changes, so two histories of a shard use the same sequences. After the
[fork](true-majority.md) that half of a group could commit, a search replica took generations from either, and served a mix
in silence. The quorum is mended, but a wrong `vouch` or the next fault in consensus would do the same.

**What had to hold.** A search replica may stand at any sequence, and may have been away while staging restarted. So
a generation must prove that it goes on from *any* earlier sequence, with little state. And replicas that a released version left at
different indexes of one log must arrive at the same hash.

| Option | Why, or why not |
|---|---|
| A hash for each sequence, in the ring of notices | The ring is empty after a restart, and a scan reaches past it. Those are the moments at which histories meet |
| A hash in Raft's checkpoints | Covers the control group too, but knows no sequences |
| Raft's term in place of a hash | Two leaders can share a term once a disk has forgotten its vote |
| **A running hash, remembered wherever the author changes** | Chosen |

Each opening of a replica draws a random author id, and stamps its proposals with that and with the count and hash of the entries it has applied. One
author applies one history, so histories can part only where the author changes. The hash at that entry, a *mark*, then stands for
every sequence up to the next mark. The last 256 are stored with the shard's state, so restarts and copies carry them. A
generation carries those from its start on, which is nearly always one. An index stores one number. A child of a split has a log of its own,
and so marks of its own.

Only stamped entries are hashed. Released versions stamped none, so every replica starts from nothing at the same entry, with no migration.

**Wrong turns.**
- The first plan had a leader name its hash once, on taking office. But that object can outlive a lost and regained term, and would then accuse
  healthy followers. A stamp on each entry is always true. It may be a few entries old, after a proposal that timed out, and is then not compared.
- The first search replica that saw a fork cleared its views and then, a few lines on, opened one again. Its test caught that.
- The hash does not cover the control group, which forked too. So consensus now also stops a replica whose leader would overwrite a
  committed entry. That check needs no state, and usually comes first.

**What it does not do.** The checks fire when the histories meet. With the old quorum, the simulator's clients still saw lost writes first, during
the partition, because the other side had acknowledged them. The cut holds no hash, so a gateway cannot tell which history a view at that
sequence is of. Adding one would mean a compare-and-swap on every release, in place of a maximum. It was left out.
