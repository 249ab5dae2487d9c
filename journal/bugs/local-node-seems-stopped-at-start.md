# local-node-seems-stopped-at-start

Status: fixed
Rank: 3

A local cluster could fail to start with "node 0 has stopped" and an empty log, though the node ran.

## Who found it

A full run of the tests on a busy machine.

## How it showed

`RebuildTest` failed once, 24 ms into its start.

## The cause

A node is known by its command line, which is empty for a moment at each exec. `start` returned while a wrapper such as `nohup` had yet to exec the JVM. That fits the failure, which was not reproduced as it was.

## The fix

`start` waits until the process is the JVM.

## The test

`NodeProcessTest`.

## The cost

None.
