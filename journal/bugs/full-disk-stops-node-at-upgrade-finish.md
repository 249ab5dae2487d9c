# full-disk-stops-node-at-upgrade-finish

Status: fixed
Rank: 3

A node with a full disk stopped itself when an upgrade was finished.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it before 0.6.0 was released. One disk of three had no byte free. `upgrade finish` answered 200, and that node exited with "cannot mark the level".

## The cause

The folder's `FORMAT` was replaced by a new file, which needs a block.

## The fix

If that fails, `FolderClaim` writes over the file's few bytes in place, and syncs them.

## The test

`FileDiskTest.aFolderThatTakesNoNewFileIsStillMarked`. `SystemRuntimeTest` now blocks `FORMAT` itself, and not only its draft, to show that a node which cannot mark its folder stops.

## The cost

None. A full file system that copies on write may refuse this too, and the node then stops as before.
