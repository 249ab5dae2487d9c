# Empty and old disks

## The problem

Raft assumes that a disk remembers. Take replicas a, b and c. The disk of c is copied, b drops out,
a and c acknowledge writes, a dies, and the copy is restored. Then b and c elect a leader, and the
writes are gone. `DiskCheckTest` shows that loss with the check switched off.

## Options

| Option | Verdict |
|---|---|
| A disk identity alone | Stops an empty disk, but a copy has the same identity |
| A count of starts | Misses a copy of a running node |
| Every restart joins as a learner | Safe, but nothing comes back after a power cut |
| Every restart needs all peers | Safe, but one dead machine then blocks each restart |
| A rising count that peers witness | Chosen, with the two additions below |

Only the last was built. The others fail on the cases named.

**Which witness counts.** Any peer's word is too weak: if b was down long before the copy, it has
seen nothing later, and says so honestly. So the disk records which peers were keeping up, and needs
one of those. The price is a wait that is sometimes needless: if the only such peer is gone for good,
the two others are a true majority, and still wait. They cannot tell this from the case above, so an
operator has to. The whole-system simulator does reach that state, with a destroyed machine beside a
second fault.

**The birthmark.** I first thought that a short period made the remaining window unimportant. But
the natural way to try the scenario is to copy the folder and cut b off in the same second. Runs, out
of 50 simulated ones, in which b and the restored c elected a leader:

| b fell silent, from the copy | −1.5 s | −1.2 s | −1 s | −0.8 to 0 s | +0.2 s | +0.4 s | +0.5 s |
|---|---|---|---|---|---|---|---|
| Block snapshot | 0 | 1 | 20 | 50 | 44 | 5 | 0 |
| Copied files | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

Inside the window, b and c hold exactly what a power cut would have left them. No protocol can
refuse the one and recover from the other, and a power cut that kills one machine is far likelier. But
a copy made file by file changes the files' `ctime`. Such a folder needs all its witnesses, which
closes the second row at no cost to honest restarts.

**Then safety won the first row too.** The whole-system simulator's `old-disk` scenario takes a block
snapshot in the instant that b is cut off, and lost acknowledged writes or read backwards in 30 of 30
seeds. The first reaction was to move the scenario outside the documented window. That was the wrong
way round, and was undone. Both rules were built:

| Rule for a start | `old-disk` seeds that held | Two nodes of three stop together, one returns |
|---|---|---|
| Any one witness (commit ec8c836) | 0 of 30 | Serves at once |
| Enough witnesses to meet every majority (kept) | 100 of 100 | Waits for the other, an empty node at its address, or `freshet vouch` |

A wait is visible and has a way out; a lost write has neither. Peers that had already fallen behind
are still not waited for, or one dead machine would block every restart until an operator came.

**The position.** The count alone is too coarse. Seed 166 of the random scenario restored a folder
that had been copied less than 200 ms earlier. Every witness confirmed it, since the count had not
moved, but writes had been acknowledged in between and were lost. The stamp now also carries the
number of the last fsynced batch of entries. It costs no extra record, and like the count it stands
still until the check has passed.

**The witness's log.** Witnesses save stamps only five times a second, so one that crashes right
after the writes forgets them too. An existing test showed that as soon as the timing shifted. The
entries themselves are fsynced, so a verdict now names where the witness's logs end, and the starting
node backs no shorter log. The first version wedged a group: a learner held an entry that its leader
had never synced, and a learner cannot be elected. So only voters' logs count, and only for 30 s.

## Details that matter

- The count stands still until the check has passed. Otherwise an old disk could run alone, restart,
  and have outgrown the evidence.
- Witnesses keep a peer's last four disks. With one, a condemned disk that is restored a second time
  would be a stranger.
- Every envelope is judged, not only the first, so a witness never counts an old disk's vote.
- A replica that starts over keeps its store until a leader offers another. A mistaken verdict on
  every node would then stop the cluster, but not erase its stores.

## Bugs found

- **Late news cost a healthy replica** (1 of 2,000 random seeds). A restored disk had no witnesses,
  passed, and properly joined anew. After 38 s a peer with an old memory condemned it, and the node
  gave up the new replica too, just as another disk was lost. Now only incarnations that came with the
  disk are given up. What remains: if such a node restarts before its count has passed the remembered
  one, the late news still makes it copy its replicas again.
- **A group looked whole too early** (whole-system simulator). While both incarnations of a node were
  voters, the list of members showed three healthy ones, and losing another disk then wedged the group.
  Such a node is now listed as a learner.

## The allowance for absent peers was unsound

Release 0.2.0 did not wait for a peer that the disk knew to have fallen behind. On three real processes:
freeze a for 3 s, kill b, copy c's folder, thaw a, write version 2 of 100 items, kill a and c, put the
copy back in place, start b and c. They served version 1, and once a returned it was overwritten too, with
`status` healthy. The copy said "only b keeps up with me", and nothing on a disk can know what happened after
it was copied. Every rule that reads the disk to excuse a peer has this hole.

| Option | Verdict |
|---|---|
| Every start waits for all peers | Safe. One dead machine blocks each restart of a process |
| A disk promises not to resume with a lagging peer until another witness has saved that | Safe, and keeps the allowance. But a and c, both alive and a majority, could not work once b is dead. Not built |
| A clean stop leaves a farewell with the peers | Would spare orderly reboots the wait. Two starts can each use another peer's farewell, so one peer would have to be named. Not built |
| A note in the machine's memory, and otherwise all peers | Chosen |

The note holds the disk's identity, its tenure and the last fsynced batch. It is written after each fsync
and before anything that depends on it, with one write to a tmpfs file. The `ctime` birthmark went, since
a copy of any kind now fails the note.

| On real processes | 0.2.0 | Now |
|---|---|---|
| The sequence above | Writes lost, reads go back | b and c name a and the cure; version 2 is served once a is back |
| All three killed, two started | Waits | Takes writes |
| All three killed, notes removed, all started | (no notes) | Healthy by itself |
| A reboot while a peer has long been away | Served, by the unsound allowance | Waits, until the peer returns or `vouch` |

The last row is the price, and no protocol avoids it without the promise in the second option. Release 0.7.0 [makes that promise](absent-witness.md) after a minute.

**A note alone is not enough.** Stop c, copy its folder to another machine, run it there, and then start
the original again. Its note matches. The count does not save us: a witness may have confirmed the copy and
died before the count moved. So each start without a note takes a higher tenure, with random low bits so that two
copies never tie, and a witness fsyncs it before it answers. The tenure also keeps an old copy from
restarting until its log is as long as the note says. A mismatch only removes the proof, and does not condemn:
a whole cluster that is put back from cold copies must still start.

**The 30 s of deference** to a witness's longer log were the second hole. The limit existed because a log
end can name entries that nobody has any longer. Now a witness fsyncs before it names its ends, the node keeps
asking, and takes the lower of two answers, since both hold all that was committed. So the limit could go.
No note is written until the ends are reached, or a restart would forget them.

**Half of four still counts as a majority here**, although commits now need three. From four voters, two can
commit the removal of a third, and then writes, without the other two seeing anything.
