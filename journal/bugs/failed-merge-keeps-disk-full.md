# failed-merge-keeps-disk-full

Status: fixed
Rank: 1

A merge filled the disk and left its files, so no write or takedown passed again.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. An idle node with 400 MiB free went to none within seconds, and stayed there.

## The cause

No merge looked at the free disk, and a failed one removed nothing. The replica waited for room that only its reopening would have freed.

## The fix

`DiskRoom` shares the free disk above 192 MiB among a node's merges of text, keywords and vectors. A merge shrinks or waits. One that meets a shortage anyway is put off, and does not stall its replica.
`NewFile` removes a file that it could not write, `SegmentWriter` its scratch file, and a resting replica the files of a failed round.

## The test

`ShortDiskTest`, and `FullDiskTest` on a real file system.

## The cost

On a short disk an index has more segments, so searches are slower.
