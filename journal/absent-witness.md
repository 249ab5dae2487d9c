# A reboot while one of three is gone

## The problem

With one of three machines gone for good, a reboot of another stopped all searches and writes until an operator vouched. The rebooted node cannot know that its disk is current:
it may be an old copy, and have acknowledged writes together with the absent node alone ([the disk check](disk-check.md)).

## Options

| Option | Verdict |
|---|---|
| Trust a disk that says that its peer was absent | Release 0.2.0 did, and lost writes. A copy cannot know what happened after it was made |
| Remove the absent voter from the group | Its return would need a copy of the store and both other nodes. Not built |
| Commit an entry that says that the absent node is no witness | It would change what the Raft library counts, and be read back from a log that may be the old one. Not built |
| Each of the two promises, on its own disk and in its stamp, to deal only with the other | Chosen. It needs nothing of Raft, and one filter where messages enter and leave |

## The rule

Call the absent voter A, and the others B and C. A is absent once the count in its stamp has stood still for a minute, which also covers a disk that is full or hangs.

1. C writes a *pairing* with a random id. From then on its replica takes messages only from B, and sends only to B. So it gives no vote or acknowledgement to anyone else, and counts none.
   The exceptions carry no uncommitted entry and no vote: what is sent to a learner, its replies, and a leader's pings.
2. Once that is fsynced, C's stamp lists the id. B saves the stamp, as it saves all.
3. After a reboot, B's verdict lists the ids that it holds. If C's disk has that pairing too, B's word is enough for that group.
4. When A's count moves again, or the voters change, C takes the id out of its stamp. It stays bound until B says that it has fsynced a stamp without the id.

## Why it is safe

Suppose that some copy of C's disk passes on B's word alone. Then B holds the id, so no run of that disk has been released from the pairing.

- **Writes after the pairing** were committed with B, whose verdict names its log's end. B's stamps usually condemn an old copy outright. If B has forgotten them, the copy backs no log shorter than B's.
- **Writes before the pairing** lie before the stamp that B saved with the id. A copy from before that stamp is condemned by it.
- **A copy cannot bring an ended pairing back,** since B takes ids only from a run that has passed its check. A run that passes with a shorter log than a witness's ends each pairing that B does not hold ([it did not at first](bugs/reboot-ends-wait-for-longer-log.md)).
- **A folder that starts with its note,** while a copy has run elsewhere, either has the pairing and needs B, which refuses it. Or the copy made the pairing, and so has passed with A's word, and A refuses the folder.

My first design let C pass whenever its own disk had a pairing and B did not condemn it. Two old copies, restored in turn, can defeat that if B has forgotten a few stamps. Holding the id ends that doubt.

## What it costs

If B is lost while the two are paired, and A then returns, A and C are a sound majority and still wait. `status` names B, and `freshet vouch` or an empty node at B's address ends the wait.
No protocol avoids this: C cannot work with A while an old copy of C could pass on B's word.

It is the better trade. The old wait needed one node away and any reboot of another, and in a container without a lasting `/dev/shm` every restart is one. The new wait needs two nodes away at once.
And if A returns from a reboot then, it has always had to wait for B. The window after A's return is a fraction of a second.

## Tests

| Run | Result |
|---|---|
| `RandomRebootsTest`, 2,000 seeds, first build | No lost write and no read that went back. Seed 885 never healed |
| The same after the fix below | All 2,000 held and healed |
| The same test at `ae37b0a5`, after the later fixes to witnesses, with seeds 2,001 to 4,000 | All 2,000 held and healed |
| The same at `194d2bb7`, with seeds 4,001 to 6,000 | All 2,000 held and healed |
| The same test, 300 seeds, with C released as soon as it ends its pairing | One seed lost a write, and so did `AbsentWitnessTest`, which loses B at each moment of A's return |
| `freshet faults --fault reboot-beside-lost-node`, 1,000 live changes a second on four crowded cores, one run | Every promise held. New writes were served 16 s after the reboot of one node, and 24 s after that of both |

In seed 885 the absent voter came back without its data, so it knew no peers and showed no stamp. It waited for a leader's message, and the pair waited for its stamp. A leader now pings such a voter all the same.
