# A witness whose disk takes no writes

## The problem

After a reboot a node votes only once its peers have said that its disk is no old copy ([the disk check](disk-check.md)). With three copies it needs both.
A witness answered only after an fsync. So one full or hung disk kept every rebooted peer waiting, and `status` said to start a node that was running.

## Options

| Option | Verdict |
|---|---|
| Allocate room for the witness's records beforehand | Helps neither a hung nor a failing disk, nor a file system that copies on write. Not built |
| Pass without that witness | It may be the only one that knows the disk to be old. This is the allowance of release 0.2.0, which lost writes |
| Answer from memory, and nothing else | Loses writes, as below |
| Answer from memory, and make sure that the tenure is not forgotten | Chosen |

## Why it is safe

A verdict has three jobs, and only one of them needs a write.

1. **It compares stamps.** The witness judges by what it has in memory, which is at least what its disk has. A full disk changes nothing here.
2. **It names the ends of the witness's logs,** in case the witness has forgotten stamps in a crash. An answer from memory names the ends as they were last fsynced.
   The witness has acknowledged nothing beyond them. My first thought was to name the ends in memory, which is safe too. But a hung leader holds entries that nobody else
   will ever have, and the others would wait for those.
3. **It saves the asker's tenure.** That matters if a folder was copied to another machine and ran there, and the original then starts with its note, and so asks nobody.
   Every majority must have a node that refuses the original.

For the third job, call the witness W. While its process lives, it knows the tenure, and whatever it acknowledges later follows that tenure in its log. It can forget only by a restart. So:

- Before it answers from memory, W revokes its own note. Its next start then needs witnesses, unless the tenure has reached its disk by then.
- Every verdict carries what the witness knows of the other peers' disks, and the asker takes over higher tenures. It keeps its own stamp if that [condemns the run](bugs/recalled-tenure-clears-old-disk.md).
- The asker passes only if the peers that have not saved its tenure are too few to be a majority among themselves. So of three voters, one has saved it, and W must hear from that one.
  Of two voters, W is part of every majority, so the copy can commit nothing before W's disk has the tenure.
- W confirms nothing from memory to a node that it is [paired](absent-witness.md) with, since W's next start may ask nobody else. This was missing at first, and [lost writes](bugs/paired-witness-forgets-moved-folder.md).

A node of release 0.6.0 would take such an answer for a saved one, and would pass no tenure on. So it is given only from level 5.

## What each part is worth

Each was taken out in turn, and `FailingWitnessTest` was run.

| Without | Result |
|---|---|
| The answer from memory | The sound nodes never return |
| The revoked note | The original folder and W elect a leader that lacks acknowledged writes |
| The tenures in verdicts | The same, if W heard the third node before those writes. Otherwise that node's log ends stop it |
| The fsynced ends | The sound nodes wait for an entry that a hung leader never saved |

`RandomRebootsTest` strikes three nodes 40 times a seed with reboots, full and hung disks and cut links, while one node keeps returning with earlier copies of its folder, some with their notes.
It found [an older bug](bugs/disk-lost-twice-wedges-group.md) at once.

On real processes, with 1,000 live changes a second on four crowded cores, one run each:

| Fault | From the start of the rebooted nodes until new writes were served |
|---|---|
| `reboot-beside-full-disk`, all three nodes | 20 s |
| `reboot-beside-hung-disk`, one node | 11 s |

## What is left

If the bad disk alone holds the newest entry, the others wait. For each of them it looks exactly as if it had acknowledged that entry, and had then been put back to an old copy.
The witness cannot lead without a write, so its entry does not reach them. Fetching the entry without an election would end that wait, and was not built.
A disk that hangs so badly that its node cannot start is [an absent witness](absent-witness.md).
