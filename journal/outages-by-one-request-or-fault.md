# No single request or fault stops a node

## The problem

Testers, who were models, stopped release 0.5.0 with requests that were within all limits, and with one bad disk or one frozen node. Each bug has its file in `bugs`.

## The rule

| Part | Where it now holds |
|---|---|
| What a client makes a node hold is counted in the form in which it is held | Parsed searches, the searches of one request, and keyword fields' lists of items |
| Nothing that a client sends runs for long on the loop | Long `rerank` expressions |
| Nobody waits for a peer that is known to be out | Connectors, second indexes and catch-ups |
| A shard throttles what its index has not shown that it can serve | [The window](hard-window.md) |
| The heap's shares add up to less than the heap | [The shares](heap-shares.md) |
| One lost node fails no search | [Two copies hold the cut](two-copies.md) |
| A reply is marked until all that follows from a change is served | Second hops, and Kafka's ends |

## What the cases gave

Each figure is from one run on three cores, which another case or a build usually shared. The figures for 0.5.0 are the testers'.

| Case | 0.5.0 | Now |
|---|---|---|
| A takedown, with the connector's disk full | Served after 75 s | Hidden after 5 s |
| The same, with a hanging disk | Still served when the run ended | Hidden after 10 s |
| The slowest get beside long reranks | Over 20 s | 0.2 s |
| Reads by id that failed in a flood of `/v1/searches` | A fifth | 0 of 441 |
| No search is answered after a leader freezes | 10.4 s | 1.3 s |
| The same, for a first load's builder | 18 s | 4.8 s |

## What failed

The first fix for a deposed broker marked the replies, but left the reader on that broker. The case passed, and only its log showed that.
The first test of a request's turns passed without the fix, so it now counts the open calls.

## What was not done

- The five fault runs with seed 6127 were not repeated, and no cost in speed was measured.
