# frozen-test-node-is-gone

Status: fixed
Rank: 3

A node that a test had frozen died if the shell that had started the test ended meanwhile.

## Who found it

A model that ran the test for the first time.

## How it showed

`SourceCrashTest` failed once, when it came to wake the node. A tester's script lost a stopped node too, with no line in its log, at the very moment at
which its shell ended.

## The cause

A process group that is orphaned while it has a stopped member is sent SIGHUP. In a trial with sleeping children, the stopped one died of it, while its
parent and a running sibling lived on. It lived if the shell stayed, or if it was not stopped. The failed run's logs are lost, so this fits it and is not
proved of it.

## The fix

A local cluster's nodes that have no session of their own are started through `nohup`, under which the trial's child lived. The error for a node that is
gone ends with its log.

## The test

`LocalClusterTest.aNodeOutlivesTheHangUpThatAnOrphanedGroupIsSent`.

## The cost

None. Such nodes still end with the program that started them, and with a signal to its group.

## Wrong guesses

That the whole group would die, the test with it, which would have ruled this cause out.
