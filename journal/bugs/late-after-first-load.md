# late-after-first-load

Status: fixed
Rank: 2

On a new cluster under heavy traffic, a get of an acknowledged item took over 5 s, while hardly any request was refused.

## Who found it

An independent tester, a model that wrote none of the code, on real processes: 8.7 s, with three cold nodes on six cores.

## How it showed

The same script, with heaps of 1 GB, gave 4.0 s on six cores. On three it gave 11.5 and 7.2 s. The cut was hardly behind: each late item was
there at the first get, and that one get took the whole time.

## The cause

The thread that reads HTTP was ready to run for over 90% of the time, and ran for 10 to 25%. It had the usual share beside the query threads, the
compilers and a loop with nine times that share. So the queue grew in the sockets, in front of every limit that could have refused a search, and gets
and writes stood in it. Without the permission to raise the loop, one run was within 1.1 s.

## The fix

A node's HTTP threads get a niceness of -5, where the loop gets its -10. Requests then reach the admission of searches, which refuses the excess.

| One run each, unless two are given | Before | After |
|---|---|---|
| Six cores: the worst get after an acknowledgement | 4.0 s | 1.5 s |
| Three cores | 11.5, 7.2 s | 2.9 s |
| Six cores: searches refused | 0.5% | 10% |
| Three cores | 0, 2% | 61% |

## The test

`HttpListenerTest.aNodesRequestsAreReadAheadOfItsSearchesAndIndexing` checks the priority. The effect needs busy cores, so only the script shows it.

## The cost

A cluster past its capacity refuses more searches than it did, and answers fewer. Those that it lets in can still take seconds, so the benchmark's
own figure, which counts from the send to a search that finds the change, was 8.4 s on six cores, against 9.7 s before.

## What did not work

The first guess was that writes were acknowledged far ahead of the cut. That is a fault too, but another:
[late-with-a-node-down](late-with-a-node-down.md). A niceness of -10 was no fresher, and refused 19% of the searches on six cores.
