# restart-waits-too-briefly-for-ports

Status: fixed
Rank: 3

On a crowded machine, restarting a local node that had just been killed failed with "port is in use by another program".

## Who found it

One run of `DeadLetterFloodTest`, on three cores beside four other test classes and a build, with no other program in its network namespace.

## The cause

`LocalCluster.kill` takes a process for gone once it has no command line, which comes before its last thread has closed its ports. `restart` gave that only the 5 s
that are meant for a port which a stranger may hold. This is inferred: the process was not looked at in time.

## The fix

`restart` waits as long as for any node's exit, 30 s.

## The test

None, since the kernel's pace cannot be forced.

## The cost

A port that another program has taken meanwhile is reported after 30 s.
