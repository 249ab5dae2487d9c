# Dropping level 3

## The problem

About 45 conditions outside the write rules, and `ImagesBefore06`, serve only a cluster that still works at level 3, that of release 0.5.0. They can go once `Release.OLDEST_LEVEL` is 4.

## What was decided

It was not done for now. This comes from reading the code, and nothing was built. Changing the constant alone would do harm in three ways:

| Trap | Why | What it needs |
|---|---|---|
| The first upgraded node ends the upgrade for all | `FolderClaim` marks an older folder with the oldest level at its start, and a node tells its peers its level. Running nodes of 0.6.0 at level 3 would follow, and those of 0.5.0 would stop | A node with such a folder must refuse to start while a peer at level 3 answers, and mark nothing until then |
| Searches close unannounced | `upgrade finish` is refused while a default of 0.6.0 would close searches, and names each remedy (`NewDefaults`). A start at level 4 skips that, and leaves no way back | The same question before the folder is marked, or a gap that only names its source |
| An empty node is turned away | A new folder gets the oldest level, and `Hellos` refuses a newcomer that is ahead | Nothing but a clear message |

`Doubt.closedBefore06` must stay in any case, since it decides how a stored gap's number is read, and which gaps of an old backup a restore asks about.
Thirteen test classes run at level 3 or cross from it, and several testers' cases upgrade from 0.5.0 one node at a time.
